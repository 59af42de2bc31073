import os
import platform
import subprocess
import sys

import numpy as np
import pytest

from tideover.agent.startup import rank_environment
from tideover.agent.startup.cpu_features import (
    RECIPROCAL_KEY,
    approximate_reciprocals,
    probe_cpu_features,
)
from tideover.agent.startup.rank_environment import get_rank_environment, list_supported_levels
from tideover.errors import ConfigurationError

V2_FLAGS = {"cx16", "lahf_lm", "pni", "popcnt", "sse4_1", "sse4_2", "ssse3"}
needs_v3 = pytest.mark.skipif("x86-64-v3" not in list_supported_levels(), reason="needs x86-64-v3")


@pytest.fixture
def v2_machine(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "x86_64")
    monkeypatch.setattr(rank_environment, "read_cpu_flags", lambda: V2_FLAGS)


def test_missing_level_is_refused(v2_machine):
    with pytest.raises(ConfigurationError, match=r"lacks: .*avx2.*supports x86-64-v2, native$"):
        get_rank_environment("x86-64-v3")


def test_x86_level_is_refused_on_arm(monkeypatch):
    monkeypatch.setattr(platform, "machine", lambda: "aarch64")
    assert "NUMBA_CPU_NAME" not in get_rank_environment("native")
    with pytest.raises(ConfigurationError, match="this machine is aarch64"):
        get_rank_environment("x86-64-v2")


def test_environment_is_idempotent_and_keeps_other_tunables(v2_machine, monkeypatch):
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.arena_max=2:glibc.cpu.hwcaps=-AVX2")
    environment = get_rank_environment("x86-64-v2")
    assert environment["GLIBC_TUNABLES"].split(":")[1:] == ["glibc.malloc.arena_max=2"]
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    assert get_rank_environment("x86-64-v2") == environment


def test_probe_reports_a_library_that_does_not_load(monkeypatch):
    monkeypatch.setenv("NPY_ENABLE_CPU_FEATURES", "AVX2")
    monkeypatch.setenv("NPY_DISABLE_CPU_FEATURES", "AVX2")
    with pytest.raises(ConfigurationError, match=r"(?s)cannot determine.*NPY_DISABLE_CPU_FEATURES"):
        probe_cpu_features("native")


@needs_v3
def test_level_pins_every_library():
    v2, v3 = probe_cpu_features("x86-64-v2"), probe_cpu_features("x86-64-v3")
    assert (v2["NumPy dispatch targets"], v3["NumPy dispatch targets"]) == (
        "X86_V2",
        "X86_V2 X86_V3",
    )
    assert (v2["numba CPU"], v2["numba features"]) == ("x86-64-v2", "")
    assert (v2["OpenBLAS core"], v3["OpenBLAS core"]) == ("Nehalem", "Haswell")
    assert v2["BLAS sample digest"] != v3["BLAS sample digest"]
    if v3["libm FMA variant"] != "unknown":
        assert (v2["libm FMA variant"], v3["libm FMA variant"]) == ("no FMA", "FMA")
        assert v2["libm sample digest"] != v3["libm sample digest"]


@needs_v3
def test_numba_cache_is_not_shared_between_levels(tmp_path):
    script = tmp_path / "kernel.py"
    script.write_text(
        "import numba\n"
        "@numba.njit(cache=True, fastmath=True)\n"
        "def multiply_add(a, b, c):\n"
        "    return a * b + c\n"
        "is_fused = multiply_add(1 + 2**-30, 1 - 2**-30, -1.0) != 0\n"
        "print(is_fused, len(multiply_add.stats.cache_hits))\n"
    )

    def run_script(cpu_level):
        environment = {**os.environ, **get_rank_environment(cpu_level)}
        return subprocess.check_output([sys.executable, script], env=environment, text=True).strip()

    results = [run_script(cpu_level) for cpu_level in ("x86-64-v3", "x86-64-v2", "x86-64-v3")]
    assert results == ["True 0", "False 0", "True 1"]


@pytest.mark.parametrize(
    "variable", ["PYTHONHASHSEED", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS"]
)
def test_variable_that_changes_results_is_compared(monkeypatch, variable):
    monkeypatch.setenv(variable, "3")
    assert probe_cpu_features("native")[variable] == "3"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
def test_description_has_the_approximate_reciprocals_of_the_cpu():
    arguments = np.linspace(1, 4, 64, dtype=np.float32)
    results, exact_results = approximate_reciprocals(arguments), [1 / arguments, arguments**-0.5]
    assert np.allclose(results, exact_results, rtol=2**-11) and (results != exact_results).any()
    assert probe_cpu_features("x86-64-v2")[RECIPROCAL_KEY]
