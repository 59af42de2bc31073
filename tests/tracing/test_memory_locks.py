"""mlockall(MCL_FUTURE) locks the program's new mappings as Linux does, also after a restore."""

import json
import subprocess

import pytest

from tests.namespaces.harness import PROGRAM_DIRECTORY

MCL_FUTURE, MCL_ONFAULT = 2, 4


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("flags", [MCL_FUTURE, MCL_FUTURE | MCL_ONFAULT])
def test_future_mappings_are_locked(driver, flags, is_restored):
    """RANK-402. In a user namespace, the limit also holds for the reference."""
    program_path = driver.launch_directory / "program"
    command = ["gcc", PROGRAM_DIRECTORY / "future_locks.c", "-pthread", "-o", program_path]
    subprocess.run(command, check=True)
    command = ["unshare", "--user", "--map-current-user", program_path, str(flags)]
    output = subprocess.check_output(command, input=b"\n")
    result, expected_states = map(json.loads, output.splitlines())
    assert (result, expected_states[0]) == (0, [64, 0])

    driver.start("./program", str(flags))
    assert driver.read_value() == 0
    if is_restored:
        driver.restore()
    driver.write_line()
    assert driver.read_value() == expected_states
