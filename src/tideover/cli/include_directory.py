"""`tideover include-directory`."""

from importlib import resources


def print_include_directory() -> None:
    """Print the directory with tideover.h and tideover.f90, the clients for --exec."""
    print(resources.files("tideover") / "client")
