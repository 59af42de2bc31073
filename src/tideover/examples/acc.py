"""Veros's idealised Antarctic Circumpolar Current. Needs the extra `tideover[veros]`."""

import argparse

from tideover.veros import run_setup

# isort: split
# On a machine without an MPI library, Veros can be imported only after the adapter.
from veros.setups.acc import ACCSetup

SECONDS_PER_DAY = 86400


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, default=365, help="model time; a step is half a day")
    options = parser.parse_args()
    run_setup(ACCSetup(override={"runlen": options.days * SECONDS_PER_DAY}))


if __name__ == "__main__":
    main()
