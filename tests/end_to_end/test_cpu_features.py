"""Agents with other CPU features are refused, unless all nodes pin a common --cpu-level."""

import json
import platform

import pytest

from tests.end_to_end.paths import PROGRAMS
from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files
from tideover.agent.startup.cpu_features import (
    INSTRUCTION_SET_KEY,
    LEVEL_KEY,
    VIRTUAL_KEY,
    remove_virtual_cpu,
)
from tideover.agent.startup.rank_environment import list_supported_levels
from tideover.store.commit_log import CommitLog

MODEL = PROGRAMS / "arithmetic_model.py"
OPTIONS = ["--nodes", 2, *gated.LONG_FAILURE_TIMEOUT, *gated.FREQUENT_CHECKPOINTS]
# LLVM's name for the type, and the flags in /proc/cpuinfo.
VIRTUAL_CPUS = {
    "x86-64-v2": "nehalem pni popcnt sse sse2 sse4_1 sse4_2 ssse3",
    "x86-64-v3": "haswell abm avx avx2 bmi1 bmi2 f16c fma movbe pni popcnt sse sse2 sse4_1 sse4_2"
    " ssse3 xsave",
    "x86-64-v4": "skylake-avx512 abm adx avx avx2 avx512bw avx512cd avx512dq avx512f avx512vl bmi1"
    " bmi2 f16c fma movbe pni popcnt sse sse2 sse4_1 sse4_2 ssse3 xsave",
}
# Makes the libraries select code as on an older CPU.
OTHER_CPU = {"NUMBA_CPU_NAME": "cortex-a35", "NUMBA_CPU_FEATURES": ""}
if platform.machine() == "x86_64":
    OTHER_CPU |= {
        "NUMBA_CPU_NAME": "core2",
        "NPY_ENABLE_CPU_FEATURES": "X86_V2",
        "OPENBLAS_CORETYPE": "Nehalem",
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4",
    }


def assert_refused(command, *messages):
    assert command.wait() == 1
    assert "Traceback" not in command.stderr
    for message in ("different CPU features", *messages):
        assert message in command.stderr


def assert_ranks_have_the_recorded_features(job, process_count):
    recorded = CommitLog(job.store).read_job().cpu_features
    expected = remove_virtual_cpu(recorded)
    if VIRTUAL_KEY in recorded:
        expected[INSTRUCTION_SET_KEY] = VIRTUAL_CPUS[recorded[VIRTUAL_KEY]]
    del expected[LEVEL_KEY]
    hosts = [item for item in job.commands if item.process.args[1] in ("run", "agent")]
    actual = [json.loads(line) for command in hosts for line in command.stdout.splitlines()]
    assert len(actual) >= process_count
    assert actual == [expected] * len(actual)


def test_other_features_are_refused_on_join_and_on_resume(job):
    agents = [job.start_agent(*OPTIONS, MODEL) for _ in range(2)]
    gated.wait_for_progress(job, spare_count=0)

    assert_refused(
        job.start_agent(*OPTIONS, MODEL, **OTHER_CPU), "numba CPU", OTHER_CPU["NUMBA_CPU_NAME"]
    )
    gated.open_gate(job)

    assert [agent.wait() for agent in agents] == [0, 0]
    job.check_history()
    gated.assert_no_step_repeated(job, 2)
    assert_ranks_have_the_recorded_features(job, 2)
    assert read_files(job.output_path) == gated.run_unprotected(job, 2, MODEL)[0]
    assert_refused(job.start_command("run", *OPTIONS, MODEL, **OTHER_CPU), "numba CPU")


@pytest.mark.parametrize("cpu_level", list_supported_levels())
def test_other_cpu_takes_over_at_a_common_level(job, cpu_level):
    arguments = [*OPTIONS, "--cpu-level", cpu_level, MODEL]
    agents = [job.start_agent(*arguments) for _ in range(2)]
    gated.wait_for_progress(job, spare_count=0)

    unpinned = job.start_agent(*OPTIONS, MODEL)
    agents.append(job.start_agent(*OPTIONS, MODEL, TIDEOVER_CPU_LEVEL=cpu_level, **OTHER_CPU))
    assert_refused(unpinned, f"Pass the job's --cpu-level {cpu_level}")
    source = gated.find_node(gated.wait_for_progress(job), 1)
    gated.reclaim(job, source)
    status = gated.wait_for_progress(job, source, spare_count=0)
    assert gated.find_node(status, 1).pid == agents[2].process.pid
    gated.open_gate(job)

    assert sorted(agent.wait() for agent in agents) == [0, 0, 75]
    job.check_history()
    assert_ranks_have_the_recorded_features(job, 2)
    actual = read_files(job.output_path)
    step_count = str(gated.read_step_count(job))
    reference = job.start_command("run", "--fresh", *arguments, GATE_STEP_COUNT=step_count)
    assert reference.wait() == 0, reference.stderr
    assert_ranks_have_the_recorded_features(job, 4)
    assert len(actual) == 2
    assert actual == read_files(job.output_path)
