"""Open bugs: a node runs out of a resource that no check has counted."""

import asyncio
import errno
import os
import re
import resource
import shutil
import socket
import struct
from itertools import chain, repeat
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import DEFAULT, MagicMock

import msgspec
import pytest

from tests.data_plane.harness import MpiJob, RankError, run_ranks
from tests.known_issues.support import compile_source
from tideover.agent import memory
from tideover.agent.cache import capacity
from tideover.agent.startup import preflight
from tideover.errors import ConfigurationError
from tideover.protocol.parameters import Parameters
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair
from tideover.support.listener import create_listener

GIB = 1 << 30
ADDRESS_LIMIT_PATTERN = re.compile("ulimit -v|RLIMIT_AS|address space")
EMPTY_PROGRAM = "int main(void) { initialize_mpi(); return MPI_Finalize(); }"
ALL_PAIRS = r"""
int main(void) {
    initialize_mpi();
    for (int distance = 1, value; distance < rank_count; distance++)
        MPI_Sendrecv(&rank, 1, MPI_INT, (rank + distance) % rank_count, 0, &value, 1, MPI_INT,
                     (rank + rank_count - distance) % rank_count, 0, WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
"""


@pytest.fixture
def raised_descriptor_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.xfail(strict=True, reason="LIMIT-104, EXT-6: the ranks' sockets exhaust descriptors")
def test_preflight_refuses_a_limit_that_the_ranks_sockets_fill(tmp_path, raised_descriptor_limit):
    """An agent keeps a duplicate of each socket of its ranks."""
    parameters = Parameters(group_count=2, group_size=20)
    with MpiJob([compile_source(tmp_path, ALL_PAIRS)], 40, parameters.group_size) as job:
        job.finish()
        sockets_per_node = len(job.connections) // 2
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(resource, "getrlimit", lambda _: (sockets_per_node, sockets_per_node))
        with pytest.raises(ConfigurationError, match="descriptors"):
            preflight.check_descriptor_limit(SimpleNamespace(parameters=parameters), 2)


@pytest.mark.xfail(strict=True, reason="EXT-7: agents crash under `ulimit -v`")
def test_job_under_an_address_space_limit_finishes_or_names_it(kernel_support, job):
    prefix = ["prlimit", f"--as={8 * GIB}"]
    executable = compile_source(job.root, EMPTY_PROGRAM)
    launcher = job.start("-n", 1, "--spares", 0, executable, prefix=prefix)
    job.wait_until(lambda: launcher.has_exited() or "Error: " in launcher.stderr, "an end")
    assert "Traceback" not in launcher.stderr, launcher.stderr
    assert launcher.wait() == 0 or ADDRESS_LIMIT_PATTERN.search(launcher.stderr), launcher.stderr


@pytest.mark.xfail(strict=True, reason="FIELD-13: ranks abort under `ulimit -v`")
def test_rank_under_an_address_space_limit_finishes_or_names_it(tmp_path, capfd):
    executable = compile_source(tmp_path, EMPTY_PROGRAM)
    try:
        run_ranks(["sh", "-c", 'ulimit -v 16000000; exec "$0"', executable], 1)
    except RankError as error:
        message = f"{error} {capfd.readouterr().err}"
        if not ADDRESS_LIMIT_PATTERN.search(message):
            pytest.fail(f"the diagnosis does not name the limit: {message}")


@pytest.mark.xfail(strict=True, reason="EXT-3: the backlog is 128 with conda-forge's Python")
def test_listen_backlog_does_not_depend_on_the_build_of_python(monkeypatch):
    monkeypatch.setattr(socket, "SOMAXCONN", 64)  # Below each default of net.core.somaxconn.
    with create_listener("127.0.0.1", 0) as listener:
        information = listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
    (backlog,) = struct.unpack_from("I", information, 28)  # A listener's tcpi_sacked.
    assert backlog >= min(1000, int(Path("/proc/sys/net/core/somaxconn").read_text()))


@pytest.mark.xfail(strict=True, reason="READ-2: Kubernetes evicts before the page store stops")
def test_disk_budget_leaves_the_kubelets_eviction_threshold_free(tmp_path, monkeypatch):
    """By default the kubelet evicts pods when less than 15% of the images' disk is free."""
    usage = SimpleNamespace(total=100 * GIB, used=10 * GIB, free=90 * GIB)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(capacity, "is_in_memory", lambda _: False)
    context = MagicMock()
    context.settings.memory_share = 1.0
    context.cache.pool = SimpleNamespace(spill_directory=tmp_path, disk_bytes=0)
    assert capacity.measure_disk_budget(context) <= usage.free - 0.15 * usage.total


@pytest.mark.xfail(strict=True, reason="READ-4: the page store grows beyond memory.high")
def test_memory_high_limits_the_usable_memory(tmp_path, monkeypatch):
    files = {"memory.high": GIB, "memory.max": 2 * GIB, "memory.current": 0, "memory.stat": ""}
    (tmp_path / "job").mkdir()
    for name, value in files.items():
        (tmp_path / "job" / name).write_text(str(value))
    (tmp_path / "cgroup").write_text("0::/job")
    monkeypatch.setattr(memory, "MEMBERSHIP_FILE", tmp_path / "cgroup")
    monkeypatch.setattr(memory, "CGROUP_ROOT", tmp_path)
    assert memory.read_memory().total_bytes == GIB


@pytest.mark.xfail(strict=True, reason="READ-5: an automatic upgrade powers each machine off")
def test_recipe_for_google_cloud_stops_automatic_upgrades():
    """After an upgrade, needrestart restarts the agent's unit, whose end powers the machine off."""
    recipe = Path(__file__).parents[2] / "examples" / "recipes" / "gcp-startup.sh"
    commands = [line for line in recipe.read_text().splitlines() if not line.startswith("#")]
    assert any(re.search("apt-daily-upgrade|unattended-upgrades", line) for line in commands)


@pytest.mark.xfail(strict=True, reason="OLD-3: too many descriptors in flight crash an agent")
def test_channel_repeats_a_send_after_etoomanyrefs(monkeypatch):
    """The limit is for all processes of a user, so it passes when another job reads its own."""
    refusal = OSError(errno.ETOOMANYREFS, os.strerror(errno.ETOOMANYREFS))
    send_fds = MagicMock(wraps=socket.send_fds, side_effect=chain([refusal], repeat(DEFAULT)))
    monkeypatch.setattr(socket, "send_fds", send_fds)

    async def send_and_receive(sender, receiver):
        decoder, messages = msgspec.msgpack.Decoder(str), asyncio.Queue()
        AsyncChannel(sender, decoder, messages.put_nowait).send("base", [sender.fileno()])
        AsyncChannel(receiver, decoder, messages.put_nowait)
        return await messages.get()

    sender, receiver = create_socket_pair()
    with sender, receiver:
        assert asyncio.run(send_and_receive(sender, receiver)) == "base"
