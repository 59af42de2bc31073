"""A pipe of set-up has no position that a restore could return to."""

import pytest

from tests.rank.file_processes import RankProcess
from tests.rank.test_files import enter_directory  # noqa: F401
from tideover.rank.failures import DivergenceError

PRODUCER = "child = subprocess.Popen(['seq', '100000'], stdout=subprocess.PIPE, text={})"


@pytest.mark.parametrize("is_text", [False, True])
@pytest.mark.parametrize("step", ["next(child.stdout)", "child.stdout.read(1 << 16)"])
def test_pipe_that_steps_read_prevents_the_checkpoint(is_text, step):
    process = RankProcess(PRODUCER.format(is_text), f"{step}; child.stdout.readline()")
    process.run_steps("")
    process.save()
    process.run_steps(step)
    with pytest.raises(DivergenceError, match="steps read the pipe"):
        process.save()


def test_replies_and_a_closed_pipe_are_accepted():
    setup = f"{PRODUCER.format(True)}; cat = subprocess.Popen('cat', stdin=-1, stdout=-1)"
    process = RankProcess(setup)
    process.run_steps("child.communicate(); cat.stdin.write(b'a'); cat.stdin.flush()")
    process.run_steps("cat.stdout.read(1)")
    process.save()
