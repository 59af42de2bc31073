"""The programs that must give the output of an uninterrupted run."""

import dataclasses
import difflib
import subprocess
import sys
from pathlib import Path

from tests.image.driver import PROGRAM_DIRECTORY, Plan, run_plan
from tideover.support.architecture import IS_AARCH64

PROGRAMS = [
    "processes identity",
    "processes clock_loop",
    "processes threads",
    "processes subprocesses",
    "processes sessions",
    "processes signals",
    "processes timers",
    "processes attributes",
    "descriptors pipes",
    "descriptors unix_sockets",
    "descriptors empty_message",
    "descriptors generated_files",
    "descriptors events",
    "descriptors process_handles",
    "descriptors asyncio",
    "descriptors blocked_transfers",
    "files scratch_files",
    "files mappings",
    "files locks",
    "files paths",
    "files sqlite",
    "memory flags",
    "memory memory_files",
    "memory system_v",
    "memory process_pool fork",
    "memory shared_memory spawn",
    "memory numpy",
    "threads.c",
]
# What differs on the file server's mount.
MOUNT_PROGRAMS = [
    "descriptors pipes",
    "descriptors unix_sockets",
    "files scratch_files",
    "files mappings",
    "files locks",
    "files paths",
    "files directory_position",
    "files sqlite",
    "files hdf5",
    "model.f90",
]
LONG_PROGRAMS = [
    "memory process_pool spawn",
    "memory process_pool forkserver",
    "memory shared_memory fork",
    "memory numba",
    "files netcdf",
    "handler.c",
    "interruptions.c",
    "processes undumpable",
]


def list_target_flags():
    """With `-march=native` on AArch64, GCC 12 authenticates each return address twice."""
    if not IS_AARCH64:
        return ["-march=native"]
    has_sve = "sve" in Path("/proc/cpuinfo").read_text().split()
    return ["-march=armv8-a" + "+sve" * has_sve, "-mbranch-protection=standard"]


def create_plan(programs, directory, **options):
    """Return a plan with one rank for each of `programs`."""
    plan = Plan([], directory.resolve(), **options)
    plan.launch_directory.mkdir(parents=True, exist_ok=True)
    for program in programs:
        name, *arguments = program.split()
        if name.endswith((".c", ".f90")):
            executable = plan.launch_directory / name.partition(".")[0]
            flags = ["-O3", *list_target_flags(), "-fopenmp", "-frounding-math"]
            source = PROGRAM_DIRECTORY / name
            compiler = "gcc" if name.endswith(".c") else "gfortran"
            subprocess.run([compiler, *flags, source, "-o", executable, "-lm"], check=True)
            plan.commands.append([str(executable)])
        else:
            plan.commands.append([sys.executable, f"{PROGRAM_DIRECTORY / name}.py", *arguments])
    return plan


def run_uninterrupted(plan):
    result = run_plan(dataclasses.replace(plan, captures_per_step=0))
    assert result.error is None
    assert set(result.exit_codes) == {0}
    assert all(result.outputs)
    return result


def describe_differences(result, expected):
    """pytest explains no assertion of this module."""
    texts = (b"".join(item.outputs).decode().splitlines() for item in (expected, result))
    lines = difflib.unified_diff(*texts, "uninterrupted", "restored", lineterm="")
    return "\n".join([f"exit codes {result.exit_codes}, retries {result.retry_reasons}", *lines])


def check_result(result, expected):
    assert result.error is None
    assert [text.decode() for text in result.outputs] == [
        text.decode() for text in expected.outputs
    ], describe_differences(result, expected)
    assert result.exit_codes == expected.exit_codes
