"""Finds what an executable needs of a node."""

import os
import re
import subprocess
from pathlib import Path

from tideover.agent.startup.rank_environment import read_cpu_flags
from tideover.errors import ConfigurationError

# The C library, libgfortran and BLAS select code by these features once, and an image keeps it.
_INSTRUCTION_SET = re.compile(
    r"s?sse.*|pni|avx.*|amx.*|fma4?|f16c|bmi.|abm|adx|movbe|popcnt|xsave.*|rtm|v?aes|gfni|sha_ni"
    r"|v?pclmulqdq"
)


def list_instruction_sets() -> list[str]:
    """Return the CPU features that must be equal on all nodes."""
    return sorted(filter(_INSTRUCTION_SET.fullmatch, read_cpu_flags()))


def is_python(executable: str) -> bool:
    """Return whether `executable` is named like a Python interpreter."""
    return re.fullmatch(r"python[0-9.]*", os.path.basename(executable)) is not None


def resolve_libraries(executable: str) -> dict[str, Path]:
    """Return the executable's libraries by name. Raise `ConfigurationError` if one is missing."""
    result = subprocess.run(
        ["ldd", executable], capture_output=True, env={**os.environ, "LC_ALL": "C"}, check=False
    )
    libraries = dict(
        re.findall(r"^\s*(\S+) => (.*?)(?: \(0x\w+\))?$", os.fsdecode(result.stdout), re.M)
    )
    if missing_names := [name for name, path in libraries.items() if path == "not found"]:
        raise ConfigurationError(
            f"{executable} needs libraries that were not found: {', '.join(missing_names)}; "
            "check LD_LIBRARY_PATH"
        )
    return {name: Path(path) for name, path in libraries.items()}
