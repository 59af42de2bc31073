"""Describes the code that the numerical libraries select for this machine's CPU."""

import ctypes
import importlib
import json
import math
import os
import platform
import re
import subprocess
import sys

import numpy as np
import xxhash

from tideover.errors import ConfigurationError
from tideover.node.rank_environment import NUMPY_CORE_MODULE, get_rank_environment

LEVEL_KEY = "--cpu-level"
# LLVM's floating-point and vector extensions for x86-64 and AArch64.
_ARITHMETIC_FEATURE = re.compile(r"\+(s?sse|avx|fma|f16c|xop|neon|sve|fp|fullfp16|bf16)")
_OPENBLAS_CORE_SYMBOLS = [
    f"{prefix}openblas_get_corename{suffix}" for prefix in ("scipy_", "") for suffix in ("64_", "")
]


def probe_cpu_features(cpu_level: str) -> dict[str, str]:
    """Return the description that holds in a rank at `cpu_level`.

    The libraries select their code when they are loaded, so this needs a new interpreter.

    Raises:
        ConfigurationError: This machine does not support `cpu_level`, or a library does not load.
    """
    process = subprocess.run(
        [sys.executable, "-P", "-m", __name__],
        env={**os.environ, **get_rank_environment(cpu_level)},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        check=False,
    )
    if process.returncode:
        raise ConfigurationError(
            f"cannot determine the CPU features for --cpu-level {cpu_level}: the probe exited "
            f"with code {process.returncode}\n{process.stderr}".rstrip()
        )
    # A library may print to standard output when it is loaded.
    description = next(line for line in process.stdout.splitlines() if line.startswith('{"'))
    return {LEVEL_KEY: cpu_level, **json.loads(description)}


def describe_cpu_features() -> dict[str, str]:
    """Return what each library has selected in this process.

    The digests of sample results cover what no name reveals: MKL's branch, block sizes that
    OpenBLAS derives from the cache size, and the version of libm.
    """
    core = importlib.import_module(NUMPY_CORE_MODULE)
    numpy_targets = [name for name in core.__cpu_dispatch__ if core.__cpu_features__[name]]
    return {
        "architecture": platform.machine(),
        "NumPy dispatch targets": " ".join([*core.__cpu_baseline__, *numpy_targets]),
        **_describe_numba_target(),
        "OpenBLAS core": _get_openblas_core(ctypes.CDLL(core.__file__)),
        "BLAS sample digest": _compute_blas_digest(),
        "libm FMA variant": _get_libm_variant(),
        "libm sample digest": _compute_libm_digest(),
    }


def _describe_numba_target() -> dict[str, str]:
    """The CPU's name selects LLVM's cost model, and so the order of a vectorized sum."""
    from numba.core import codegen, config

    _, cpu_name, features = codegen.JITCPUCodegen("probe").magic_tuple()
    if config.CPU_FEATURES is None:
        features = ",".join(filter(_ARITHMETIC_FEATURE.match, features.split(",")))
    return {"numba CPU": cpu_name, "numba features": features}


def _get_openblas_core(numpy_library: ctypes.CDLL) -> str:
    for symbol in _OPENBLAS_CORE_SYMBOLS:
        if get_core_name := getattr(numpy_library, symbol, None):
            get_core_name.restype = ctypes.c_char_p
            return str(get_core_name().decode())
    return "not loaded"


def _get_libm_variant() -> str:
    """Apply glibc's selection rule to the features that are active after GLIBC_TUNABLES."""
    get_leaf = getattr(ctypes.CDLL(None), "__x86_get_cpuid_feature_leaf", None)
    if get_leaf is None:  # Only glibc 2.33 and later on x86 has it.
        return "unknown"
    # <bits/platform/x86.h>: EAX to EDX as reported, then as active, for leaves 1, 7 and 0x80000001.
    get_leaf.restype = ctypes.POINTER(ctypes.c_uint)
    has_fma, has_avx2, has_fma4 = (
        get_leaf(leaf_index)[4 + register_index] >> bit & 1
        for leaf_index, register_index, bit in ((0, 2, 12), (1, 1, 5), (2, 2, 16))
    )
    return "FMA" if has_fma and has_avx2 else "FMA4" if has_fma4 else "no FMA"


def _compute_blas_digest() -> str:
    # The inner dimension spans several blocks, and the size excludes the small-matrix kernels.
    left, right = np.random.default_rng(0).random((2, 64, 1500))
    products = [left.astype(dtype) @ right.astype(dtype).T for dtype in (np.float32, np.float64)]
    return xxhash.xxh3_64_hexdigest(b"".join(product.tobytes() for product in products))


def _compute_libm_digest() -> str:
    arguments = [index / 1999 for index in range(1, 20000)]
    functions = (math.exp, math.log, math.sin, math.cos, math.tan, math.atan, lambda x: x**1.3)
    results = [list(map(function, arguments)) for function in functions]
    return xxhash.xxh3_64_hexdigest(np.array(results).tobytes())


if __name__ == "__main__":
    print(json.dumps(describe_cpu_features()))
