"""The designs that the time-lost benchmark compares. A to C are our own implementations.

    A        Blocking write to the store, relaunch.
    B        Blocking partner copy, relaunch, as with SCR and FTI.
    C        Asynchronous partner copy, a checkpoint on the notice, relaunch.
    D        Stop-and-copy takeover.
    default  The product's defaults.

A to C replace parts of the coordinator with the subclasses in `components.py`, which
`site/sitecustomize.py` installs in the process that forks the agents.
"""

import os
from pathlib import Path

RELAUNCH_DESIGNS = ("A", "B", "C")
DESIGNS = (*RELAUNCH_DESIGNS, "D", "default")
DESIGN_VARIABLE = "BENCHMARK_DESIGN"


def list_design_options(design):
    """Return the design's options of `tideover run`."""
    # `copy` also disables the rehearsal. A relaunch could never undo packing.
    relaunch_options = ["--takeover", "copy", "--pack-delay", "never"]
    return {
        # A blocking write is not paced, so only the store limits it.
        "A": [*relaunch_options, "--flush-bandwidth", "1000GB/s"],
        "B": relaunch_options,
        "C": relaunch_options,
        "D": ["--takeover", "copy"],
        "default": [],
    }[design]


def create_design_environment(design):
    """Return the variables that install `design` and make `benchmarks` importable."""
    directory = Path(__file__).resolve().parent
    paths = [directory / "site"] if design in RELAUNCH_DESIGNS else []
    paths += [directory.parents[1], *filter(None, [os.environ.get("PYTHONPATH")])]
    return {"PYTHONPATH": os.pathsep.join(map(str, paths)), DESIGN_VARIABLE: design}
