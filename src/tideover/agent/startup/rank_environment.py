"""The environment variables that make a rank's arithmetic equal on every node."""

import importlib
import os
import platform
from dataclasses import dataclass

from tideover.errors import ConfigurationError
from tideover.support.procfs import read_cpu_flags
from tideover.tracing.virtual_cpu import list_required_flags

THREAD_COUNT_VARIABLES = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMBA_NUM_THREADS",
)
NATIVE_LEVEL = "native"
NUMPY_CORE_MODULE = "numpy._core._multiarray_umath"


@dataclass(frozen=True)
class _Level:
    """The libraries' settings for one of `virtual_cpu.LEVELS`. Names are separated by spaces.

    Attributes:
        added_numpy_targets: NumPy's targets beyond the previous level's, before and since 2.4.
        glibc_hwcaps: Disables libm's other FMA variants. glibc before 2.33 needs `_Usable`.
    """

    added_numpy_targets: str
    openblas_core: str
    glibc_hwcaps: str = "-FMA4,-FMA4_Usable"


_LEVELS = {
    "x86-64-v2": _Level(
        "SSE SSE2 SSE3 SSSE3 SSE41 POPCNT SSE42 X86_V2",
        "Nehalem",
        "-FMA,-FMA4,-FMA_Usable,-FMA4_Usable",
    ),
    "x86-64-v3": _Level("AVX F16C FMA3 AVX2 X86_V3", "Haswell"),
    "x86-64-v4": _Level(
        "AVX512F AVX512CD AVX512_SKX X86_V4",
        "SkylakeX",
    ),
}


def get_rank_environment(cpu_level: str) -> dict[str, str]:
    """Return the variables that must be set before an agent's interpreter starts.

    The order of a set of strings, and the order of a threaded sum, must not differ between nodes.
    Setting the variables does not change the result of another call.

    Raises:
        ConfigurationError: This machine does not support `cpu_level`.
    """
    environment = {name: os.environ.get(name, "1") for name in THREAD_COUNT_VARIABLES}
    hash_seed = os.environ.get("PYTHONHASHSEED", "")
    environment["PYTHONHASHSEED"] = hash_seed if hash_seed.isdigit() else "0"
    if cpu_level != NATIVE_LEVEL:
        _check_level(cpu_level)
        environment |= _get_level_variables(cpu_level)
    return environment


def list_supported_levels() -> list[str]:
    """Return the x86-64 levels that this machine supports, lowest first."""
    return [name for name in _LEVELS if not _list_missing_flags(name)]


def _check_level(cpu_level: str) -> None:
    if (machine := platform.machine()) != "x86_64":
        raise ConfigurationError(
            f"--cpu-level {cpu_level} needs an x86-64 CPU, but this machine is {machine}; "
            f"it supports only {NATIVE_LEVEL}"
        )
    if missing_flags := _list_missing_flags(cpu_level):
        raise ConfigurationError(
            f"--cpu-level {cpu_level} needs CPU features that this machine lacks: "
            f"{', '.join(missing_flags)}; it supports "
            f"{', '.join([*list_supported_levels(), NATIVE_LEVEL])}"
        )


def _get_level_variables(cpu_level: str) -> dict[str, str]:
    level = _LEVELS[cpu_level]
    allowed_targets = {
        name
        for item in _list_included_levels(cpu_level)
        for name in item.added_numpy_targets.split()
    }
    numpy_targets = importlib.import_module(NUMPY_CORE_MODULE).__cpu_dispatch__
    other_tunables = [
        tunable
        for tunable in os.environ.get("GLIBC_TUNABLES", "").split(":")
        if tunable and not tunable.startswith("glibc.cpu.hwcaps=")
    ]
    return {
        "NPY_DISABLE_CPU_FEATURES": " ".join(
            target for target in numpy_targets if target not in allowed_targets
        ),
        "NPY_ENABLE_CPU_FEATURES": "",  # NumPy refuses to load if both have a value.
        # Both are part of the key of numba's on-disk cache. Without the second, numba adds the
        # host's features to those of the named CPU.
        "NUMBA_CPU_NAME": cpu_level,
        "NUMBA_CPU_FEATURES": "",
        "OPENBLAS_CORETYPE": level.openblas_core,
        # MKL ignores its faster branches, such as AVX2, on CPUs that are not Intel's.
        "MKL_CBWR": os.environ.get("MKL_CBWR") or "COMPATIBLE",
        "GLIBC_TUNABLES": ":".join([f"glibc.cpu.hwcaps={level.glibc_hwcaps}", *other_tunables]),
    }


def _list_included_levels(cpu_level: str) -> list[_Level]:
    return [level for name, level in _LEVELS.items() if name <= cpu_level]


def _list_missing_flags(cpu_level: str) -> list[str]:
    present_flags = read_cpu_flags()
    return [flag for flag in list_required_flags(cpu_level) if flag not in present_flags]
