"""`python -m tideover`."""

from tideover.cli.main import main

if __name__ == "__main__":
    main()
