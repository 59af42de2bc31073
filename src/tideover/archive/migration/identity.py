"""Computes what a release has recorded of a program, for the program that is to resume its job."""

import contextlib
import os
import re
import shlex
import sys
from collections.abc import Mapping, Sequence
from importlib import machinery, metadata
from pathlib import Path

from tideover.protocol.records import EXECUTABLE_KEY
from tideover.support.comparison import compute_file_digest

# What changes with the runtime, and the settings of mechanisms that no longer exist.
_UNCOMPARED_KEY = re.compile(
    r"version of tideover|module tideover\..*|process images|--.*|MPIR_CVAR_.*|I_MPI_.*"
)

# The digests of the examples' sources, which are the same in all releases.
_RELEASED_EXAMPLES = {
    "module tideover.examples": "0fb535e7c95ef5869d74f29d7bd728ad",
    "module tideover.examples.acc": "74e75147b41b1e7965850a4ce244b639",
    "module tideover.examples.driver": "2fc9abf3d13980065e404b31c0d8b6f7",
    "module tideover.examples.grid": "301ea4b96ce54983f1524ab8a2d0399a",
    "module tideover.examples.kernels": "ad5ddbefaf0aac444869d834e47e768c",
    "module tideover.examples.solver": "22a0d31a2fe241c3e215c743f0fa7c5f",
    "module tideover.examples.stencil": "398bf260c5da9397b150af11d12e3dd3",
}
# Those steps change only buffers besides `state`, and write those before they read them.
_STATE_ONLY_EXAMPLES = ("tideover.examples.solver", "tideover.examples.stencil")


def is_state_only_example(released: Mapping[str, str]) -> bool:
    """Return whether the job with the `released` identity has run such an example, unchanged."""
    name = released.get("main module")
    return (
        name in _STATE_ONLY_EXAMPLES
        and f"module {name}" in released
        and all(released.get(key, digest) == digest for key, digest in _RELEASED_EXAMPLES.items())
    )


def describe_program(
    released: Mapping[str, str], command: Sequence[str], known: Mapping[str, str]
) -> dict[str, str]:
    """Return the present value of each key of the `released` identity that has one.

    Equal sources import equal modules, so no other key can be new.

    Args:
        command: That of each rank.
        known: The values of libraries, input files and the CPU, which are the same in any format.
    """
    target, *arguments = command
    values = {**known, "python": f"{sys.version_info.major}.{sys.version_info.minor}"}
    if EXECUTABLE_KEY in released:
        values[EXECUTABLE_KEY] = compute_file_digest(Path(target))
    directory = os.getcwd()
    if "python" in released and arguments[:1] == ["-m"]:
        _, values["main module"], *arguments = arguments
    elif "python" in released and arguments and os.path.isfile(arguments[0]):
        script, *arguments = arguments
        values["script"] = compute_file_digest(Path(script))
        directory = os.path.dirname(os.path.realpath(script))
    values["arguments"] = shlex.join(arguments)
    for key, value in released.items():
        if _UNCOMPARED_KEY.fullmatch(key):  # The present examples compute the released ones' bits.
            values[key] = _RELEASED_EXAMPLES.get(key, value)
        elif key.startswith("version of "):
            with contextlib.suppress(metadata.PackageNotFoundError):
                values[key] = metadata.version(key.removeprefix("version of "))
        elif key.startswith("module ") and (path := _find_module(key.split()[1], directory)):
            values[key] = compute_file_digest(Path(path))
    return {
        key: value for key, value in values.items() if key in released or key.startswith("input")
    }


def _find_module(name: str, directory: str) -> str | None:
    """Return the file of the module `name`, without importing its parents."""
    top_name, *names = name.split(".")
    spec = machinery.PathFinder.find_spec(top_name, [directory, *sys.path])
    for finder in sys.meta_path:  # Other finders provide some editable installations.
        spec = spec or finder.find_spec(top_name, None)
    for child_name in names:
        locations = list(spec.submodule_search_locations or ()) if spec else []
        spec = machinery.PathFinder.find_spec(child_name, locations)
    return spec.origin if spec and spec.has_location else None
