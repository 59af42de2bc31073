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
from pathlib import Path

import numpy as np
import psutil
import xxhash
from numpy.typing import NDArray

from tideover.agent.startup.rank_environment import (
    NATIVE_LEVEL,
    NUMPY_CORE_MODULE,
    THREAD_COUNT_VARIABLES,
    get_rank_environment,
)
from tideover.errors import ConfigurationError
from tideover.support.procfs import read_cpu_flags
from tideover.tracing.virtual_cpu import has_cpuid_faulting

LEVEL_KEY = "--cpu-level"
# A job with these keys runs on a virtual CPU, so the machine's own type does not matter.
VIRTUAL_KEY, _X87_KEY = "virtual CPU (needs CPUID faulting)", "x87 sample digest"
INSTRUCTION_SET_KEY = "CPU type and instruction sets"
# The C library, libgfortran and BLAS select code by these features once, and an image keeps it.
_INSTRUCTION_SET = re.compile(
    r"s?sse.*|pni|avx.*|amx.*|fma4?|f16c|bmi.|abm|adx|movbe|popcnt|xsave.*|rtm|v?aes|gfni|sha_ni"
    r"|v?pclmulqdq"
)
RECIPROCAL_KEY = "approximate reciprocal digest (differs between CPU vendors)"
# LLVM's floating-point and vector extensions for x86-64 and AArch64.
_ARITHMETIC_FEATURE = re.compile(r"\+(s?sse|avx|fma|f16c|xop|neon|sve|fp|fullfp16|bf16)")
_CPUS_WITHOUT_NUMBA_AVX = ("core-avx-i", "corei7-avx", "ivybridge", "nocona", "sandybridge")
_NUMBA_FILE = Path(".numba_config.yaml")
_RECIPROCAL_MODULE = """
declare <4 x float> @llvm.x86.sse.rcp.ps(<4 x float>)
declare <4 x float> @llvm.x86.sse.rsqrt.ps(<4 x float>)
define void @approximate(<4 x float>* %reciprocals, <4 x float>* %roots) {
  %arguments = load <4 x float>, <4 x float>* %reciprocals, align 4
  %first = call <4 x float> @llvm.x86.sse.rcp.ps(<4 x float> %arguments)
  %second = call <4 x float> @llvm.x86.sse.rsqrt.ps(<4 x float> %arguments)
  store <4 x float> %first, <4 x float>* %reciprocals, align 4
  store <4 x float> %second, <4 x float>* %roots, align 4
  ret void
}
"""
_OPENBLAS_CORE_SYMBOLS = [
    f"{prefix}openblas_get_corename{suffix}" for prefix in ("scipy_", "") for suffix in ("64_", "")
]


def probe_cpu_features(cpu_level: str) -> dict[str, str]:
    """Return the description that holds in a rank at `cpu_level`.

    The libraries select their code when they are loaded, so this needs a new interpreter unless
    this one was started with a rank's variables, as an agent's is.

    Raises:
        ConfigurationError: This machine does not support `cpu_level`, or a library does not load.
    """
    environment = {**os.environ, **get_rank_environment(cpu_level)}
    # A thread pool would stay in the agent, and inherit no later mask of signals.
    is_single_threaded = all(environment[name] == "1" for name in THREAD_COUNT_VARIABLES)
    if is_single_threaded and environment == psutil.Process().environ():
        return _describe_level(cpu_level) | describe_cpu_features()
    process = subprocess.run(
        [sys.executable, "-P", "-m", __name__],
        env=environment,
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
    return _describe_level(cpu_level) | dict(json.loads(description))


def remove_virtual_cpu(features: dict[str, str]) -> dict[str, str]:
    """Return `features` for a job whose ranks see the machine's own CPU."""
    return {key: value for key, value in features.items() if key not in (VIRTUAL_KEY, _X87_KEY)}


def _describe_level(cpu_level: str) -> dict[str, str]:
    if cpu_level == NATIVE_LEVEL or not has_cpuid_faulting():
        return {LEVEL_KEY: cpu_level}
    # Like the approximate reciprocals, x87's transcendental instructions have only an error bound.
    arguments = np.arange(1, 2000, dtype=np.longdouble) / 199
    results = [function(arguments) for function in (np.exp2, np.log, np.log1p, np.arctan)]
    digest = xxhash.xxh3_64_hexdigest(np.array(results).view(np.uint64)[:, ::2].tobytes())
    return {LEVEL_KEY: cpu_level, VIRTUAL_KEY: cpu_level, _X87_KEY: digest}


def describe_cpu_features() -> dict[str, str]:
    """Return what each library has selected in this process.

    The digests of sample results cover what no name reveals: MKL's branch, block sizes that
    OpenBLAS derives from the cache size, and the version of libm.
    """
    core = importlib.import_module(NUMPY_CORE_MODULE)
    numpy_targets = [name for name in core.__cpu_dispatch__ if core.__cpu_features__[name]]
    return {
        "architecture": platform.machine(),
        INSTRUCTION_SET_KEY: _describe_cpu(),
        **{name: os.environ.get(name, "") for name in ("PYTHONHASHSEED", *THREAD_COUNT_VARIABLES)},
        "NumPy dispatch targets": " ".join([*core.__cpu_baseline__, *numpy_targets]),
        **_describe_numba_target(),
        "OpenBLAS core": _get_openblas_core(ctypes.CDLL(core.__file__)),
        "BLAS sample digest": _compute_blas_digest(),
        "libm FMA variant": _get_libm_variant(),
        "libm sample digest": _compute_libm_digest(),
        RECIPROCAL_KEY: _compute_reciprocal_digest(),
    }


def _describe_cpu() -> str:
    """A library that no `--cpu-level` pins may select its code by the microarchitecture too."""
    from llvmlite import binding

    names = sorted(filter(_INSTRUCTION_SET.fullmatch, read_cpu_flags()))
    return " ".join([binding.get_host_cpu_name(), *names])


def _describe_numba_target() -> dict[str, str]:
    """Apply numba's selection rules, since importing it would triple the probe's duration.

    The CPU's name selects LLVM's cost model, and so the order of a vectorized sum.
    """
    from llvmlite import binding

    cpu_name = os.environ.get("NUMBA_CPU_NAME", binding.get_host_cpu_name())
    features = os.environ.get("NUMBA_CPU_FEATURES", "" if cpu_name.lower() == "generic" else None)
    if features is None:
        default_avx = "0" if cpu_name in _CPUS_WITHOUT_NUMBA_AVX else "1"
        has_avx = os.environ.get("NUMBA_ENABLE_AVX", default_avx).strip() != "0"
        features = ",".join(
            feature
            for feature in binding.get_host_cpu_features().flatten().split(",")
            if _ARITHMETIC_FEATURE.match(feature) and (has_avx or not feature.startswith("+avx"))
        )
    target = {"numba CPU": cpu_name, "numba features": features}
    if _NUMBA_FILE.is_file():
        target[f"{_NUMBA_FILE} digest"] = xxhash.xxh3_64_hexdigest(_NUMBA_FILE.read_bytes())
    return target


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


def _compute_reciprocal_digest() -> str:
    if platform.machine() != "x86_64":  # Arm's specification defines every bit of its estimates.
        return ""
    arguments = np.linspace(1, 4, 1024, dtype=np.float32)
    return xxhash.xxh3_64_hexdigest(approximate_reciprocals(arguments).tobytes())


def approximate_reciprocals(arguments: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return RCPPS and RSQRTPS of `arguments`, whose size is a multiple of 4.

    x86-64 only bounds their error, and compilers use them for fast float32 division and roots.
    """
    from llvmlite import binding

    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    machine = binding.Target.from_default_triple().create_target_machine()
    results = np.stack([arguments, arguments])
    module = binding.parse_assembly(_RECIPROCAL_MODULE)
    with binding.create_mcjit_compiler(module, machine) as engine:
        engine.finalize_object()
        prototype = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p)
        approximate = prototype(engine.get_function_address("approximate"))
        for index in range(0, len(arguments), 4):
            approximate(*(row[index:].ctypes.data for row in results))
    return results


if __name__ == "__main__":
    print(json.dumps(describe_cpu_features()))
