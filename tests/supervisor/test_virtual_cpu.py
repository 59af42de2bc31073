"""With `--cpu-level`, ranks see one CPU on every machine that has CPUID faulting."""

import ast
import platform
from pathlib import Path

import pytest

from tideover.agent.startup import cpu_features as features
from tideover.agent.startup.registration import _check_cpu_features
from tideover.errors import ConfigurationError
from tideover.tracing.virtual_cpu import has_cpuid_faulting

PROGRAM = Path(__file__).with_name("programs") / "cpuid_model.py"
HASWELL = {features.LEVEL_KEY: "x86-64-v3", features.INSTRUCTION_SET_KEY: "haswell"}
ICE_LAKE = HASWELL | {features.INSTRUCTION_SET_KEY: "icelake-server"}
VIRTUAL = {features.VIRTUAL_KEY: "x86-64-v3"}


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
def test_threads_and_children_see_one_cpu_through_faults(sandbox_job):
    sandbox_job.add_programs(PROGRAM)
    sandbox_job.start(2, 1, "--cpu-level", "x86-64-v2", PROGRAM.name)
    sandbox_job.run_through_faults()
    sandbox_job.finish()

    output = sandbox_job.job.read_output()
    assert output["cpu-0"] == output["cpu-1"]
    descriptions = ast.literal_eval(output["cpu-0"].decode())
    assert len(descriptions) == 2
    if has_cpuid_faulting():
        (name, flags), levels = descriptions
        assert levels == ("x86-64-v4", "x86-64-v3", "x86-64-v2 (supported, searched)")
        assert name == "nehalem"
        assert "+avx" not in flags


def test_virtual_cpu_joins_machines_of_two_types():
    _check_cpu_features(HASWELL | VIRTUAL, ICE_LAKE | VIRTUAL)
    with pytest.raises(ConfigurationError, match="has the flag cpuid_fault"):
        _check_cpu_features(HASWELL | VIRTUAL, HASWELL)


def test_job_without_virtual_cpu_needs_its_own_type():
    _check_cpu_features(HASWELL, HASWELL | VIRTUAL)
    with pytest.raises(ConfigurationError, match="can mix CPU types"):
        _check_cpu_features(HASWELL, ICE_LAKE | VIRTUAL)
