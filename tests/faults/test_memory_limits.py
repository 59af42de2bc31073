"""Agents under a memory limit (FLEET-3).

Without a writable memory control group of version 1, the jobs run with no limit.
tests/agent/test_resources.py tests the same rules on a simulated node.
"""

import contextlib
import os
from pathlib import Path

import pytest

from tests.harness.builds import build_model
from tests.harness.commands import TIDEOVER, poll_until
from tests.harness.operations import read_messages


class LimitedAgents:
    """Runs each agent in a new child of this process's control group."""

    def __init__(self, job):
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        names = [line.split(":", 2)[2] for line in lines if ":memory:" in line]
        self._parent = Path(f"/sys/fs/cgroup/memory{names[0]}") if names else None
        self.has_limit = bool(self._parent and os.access(self._parent, os.W_OK))
        self._job, self._groups = job, []

    def run(self, limit_mib, *arguments):
        """Return the exit codes of two agents."""
        job, agents = self._job, []
        for index in range(2):
            agent = job.start_process(
                *self._create_prefix(limit_mib),
                *(TIDEOVER, "agent", "--store", job.store_location, "--job", "job"),
                *("--listen", "127.0.0.1:0", "--failure-domain", f"pool{index}"),
                *("--checkpoint-interval", "1s", "--bind-to", "none"),
                *arguments,
            )
            agents.append(agent)
        return [agent.wait(480) for agent in agents]

    def count_kills(self):
        texts = [(path / "memory.oom_control").read_text() for path in self._groups]
        return sum(int(text.split()[-1]) for text in texts)

    def close(self):
        self._job.kill_processes()
        for path in self._groups:
            poll_until(lambda path=path: _remove_group(path))

    def _create_prefix(self, limit_mib):
        if not self.has_limit:
            return ()
        (path := self._parent / f"tideover-test-{os.urandom(8).hex()}").mkdir()
        self._groups.append(path)
        (path / "memory.limit_in_bytes").write_text(str(limit_mib << 20))
        (path / "memory.swappiness").write_text("0")
        return "sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', path


def _remove_group(path):
    with contextlib.suppress(OSError):  # A killed process is still in it.
        path.rmdir()
    return not path.exists()


@pytest.fixture
def agents(job):
    with contextlib.closing(LimitedAgents(job)) as instance:
        yield instance


def test_process_images_fit_in_four_times_their_size(job, agents):
    build_model(
        job,
        "c",
        step_count=150,
        step_seconds=0.04,
        setup="long count = 32L << 20, *field = memset(malloc(8 * count), 1, 8 * count);",
        step="for (long index = step % 8; index < count; index += 512) field[index] += step;",
    )
    assert agents.run(1100, "--exec", job.root / "model") == [0, 0]
    assert agents.count_kills() == 0, read_messages(job.commands)


def test_cache_leaves_memory_for_temporary_arrays(job, agents):
    job.write_program(
        setup='state["field"] = np.random.default_rng(comm.rank).random(1 << 24)',
        step="""
        field = state["field"]
        left, right = np.roll(field, 1), np.roll(field, -1)
        left += right
        np.multiply(left, 0.5, out=field)
        """,
        step_count=40,
    )
    assert agents.run(950, "model.py", 0) == [0, 0]
    assert agents.count_kills() == 0, read_messages(job.commands)


def test_rank_that_exceeds_the_limit_is_diagnosed_and_its_agent_survives(job, agents):
    job.write_program(step="if step == 10 and comm.rank: np.ones(80 << 20)", step_count=20)
    assert agents.run(500, "model.py", 0) == [int(agents.has_limit)] * 2
    assert ("for lack of memory" in read_messages(job.commands)) == agents.has_limit
