"""The budgets stay within the node's limits, and a shortage is named."""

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
from unittest.mock import DEFAULT, MagicMock, Mock

import msgspec
import pytest

from tideover.agent import memory
from tideover.agent.cache import capacity, mappings
from tideover.agent.cache.buffers import BufferPool, CacheError
from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.page_store import PageStore
from tideover.image.contents import find_shared_ranges
from tideover.sandbox import allowlist
from tideover.support import async_channel, channel, procfs
from tideover.support.async_channel import AsyncChannel
from tideover.support.libc import Call, create_memory_file, get_address
from tideover.support.limits import describe_shortage
from tideover.support.listener import create_listener

GIB = 1 << 30
IN_FLIGHT_ERROR = OSError(errno.ETOOMANYREFS, os.strerror(errno.ETOOMANYREFS))


def test_listen_backlog_does_not_depend_on_the_build_of_python(monkeypatch):
    monkeypatch.setattr(socket, "SOMAXCONN", 64)  # Below each default of net.core.somaxconn.
    with create_listener("127.0.0.1", 0) as listener:
        information = listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
    (backlog,) = struct.unpack_from("I", information, 28)  # A listener's tcpi_sacked.
    assert backlog >= min(1000, int(Path("/proc/sys/net/core/somaxconn").read_text()))


def set_free_disk(monkeypatch, free_bytes, *, is_kubernetes):
    usage = SimpleNamespace(total=100 * GIB, used=100 * GIB - free_bytes, free=free_bytes)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(capacity, "is_in_memory", lambda _: False)
    monkeypatch.setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
    if not is_kubernetes:
        monkeypatch.delenv("KUBERNETES_SERVICE_HOST")


def test_disk_budget_leaves_the_kubelets_eviction_threshold_free(tmp_path, monkeypatch):
    """By default the kubelet evicts pods when less than 15% of the images' disk is free."""
    set_free_disk(monkeypatch, 90 * GIB, is_kubernetes=True)
    context = MagicMock()
    context.settings.memory_share = 1.0
    context.cache.pool = SimpleNamespace(spill_directory=tmp_path, disk_bytes=0)
    assert 60 * GIB < capacity.measure_disk_budget(context) <= 75 * GIB


@pytest.mark.parametrize("is_kubernetes", [False, True])
def test_only_a_pod_writes_nothing_to_a_nearly_full_disk(tmp_path, monkeypatch, is_kubernetes):
    set_free_disk(monkeypatch, 16 * GIB, is_kubernetes=is_kubernetes)
    pool = BufferPool(0, str(tmp_path))
    store = PageStore(pool, RankCores(1, 1))
    assert bool(len(store.take_slots(1000))) != is_kubernetes
    if is_kubernetes:
        with pytest.raises(CacheError, match="No space left"):
            pool.acquire(1 << 20)
    else:
        pool.destroy(pool.acquire(1 << 20))


@pytest.mark.parametrize(("high", "maximum"), [(GIB, 2 * GIB), (GIB, "max"), ("max", GIB)])
def test_memory_high_limits_the_usable_memory(tmp_path, monkeypatch, high, maximum):
    files = {"memory.high": high, "memory.max": maximum, "memory.current": 0, "memory.stat": ""}
    (tmp_path / "job").mkdir()
    for name, value in files.items():
        (tmp_path / "job" / name).write_text(str(value))
    (tmp_path / "cgroup").write_text("0::/job")
    monkeypatch.setattr(memory, "MEMBERSHIP_FILE", tmp_path / "cgroup")
    monkeypatch.setattr(memory, "CGROUP_ROOT", tmp_path)
    assert memory.read_memory().total_bytes == GIB


def test_mapping_of_a_file_reserves_no_private_memory_and_ends_with_its_views():
    """`ulimit -d` counts what strict overcommit charges."""
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    data_bytes = int(procfs.read_status(os.getpid())["VmData"].split()[0]) << 10
    with open(create_memory_file("test-mapping"), "wb") as file:
        resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + 4 * GIB, limits[1]))
        try:
            view = mappings.map_file(file.fileno(), 64 * GIB, is_populated=False)[:1]
        finally:
            resource.setrlimit(resource.RLIMIT_DATA, limits)
    assert get_address(view) % mappings.HUGE_PAGE_BYTES == 0
    assert "test-mapping" in Path("/proc/self/maps").read_text()
    del view
    assert "test-mapping" not in Path("/proc/self/maps").read_text()


def test_recipe_for_google_cloud_stops_automatic_upgrades():
    """After an upgrade, needrestart restarts the agent's unit, whose end powers the machine off."""
    recipe = Path(__file__).parents[2] / "examples" / "recipes" / "gcp-startup.sh"
    commands = [line for line in recipe.read_text().splitlines() if not line.startswith("#")]
    assert any(re.search("mask --now .*apt-daily-upgrade.timer", line) for line in commands)


@pytest.mark.parametrize(("release", "is_hidden"), [("6.14.0-37-generic", True), ("6.15.1", False)])
def test_guard_pages_are_hidden_where_a_scan_cannot_find_them(monkeypatch, release, is_hidden):
    monkeypatch.setattr(os, "uname", lambda: SimpleNamespace(release=release))
    monkeypatch.setattr(allowlist, "compile_filter", lambda rules, *_: rules)
    cases = allowlist.create_filter(False, 1)[Call.MADVISE].cases
    expected = [(102, allowlist.FAIL + errno.EINVAL)] if is_hidden else []
    assert [(case.value, case.action) for case in cases] == expected


@pytest.mark.parametrize(("free_kib", "page_count"), [(4096, 1), (409, 3), (4092, 3)])
def test_unused_swap_space_excludes_the_holes_of_shared_memory(monkeypatch, free_kib, page_count):
    text = f"SwapTotal:  4096 kB\nSwapFree:  {free_kib} kB\n"
    monkeypatch.setattr(procfs, "read_file", lambda _: text.encode())
    assert find_shared_ranges(b"\1\0\0", 0) == [(0, page_count * 4096)]


def refuse_sends(monkeypatch, errors):
    send_fds = MagicMock(wraps=socket.send_fds, side_effect=chain(errors, repeat(DEFAULT)))
    monkeypatch.setattr(socket, "send_fds", send_fds)


def test_channels_repeat_a_send_after_etoomanyrefs(monkeypatch):
    """The limit is for all processes of a user, so it passes when another job reads its own."""
    decoder = msgspec.msgpack.Decoder(str)

    async def send_and_receive(sender, receiver):
        messages, sending = asyncio.Queue(), AsyncChannel(sender, decoder, print)
        sending.send("base", [sender.fileno()])
        sending.send("next")
        AsyncChannel(receiver, decoder, messages.put_nowait)
        return [await messages.get(), await messages.get()]

    sender, receiver = channel.create_socket_pair()
    with sender, receiver:
        refuse_sends(monkeypatch, [IN_FLIGHT_ERROR] * 3 + [DEFAULT] + [IN_FLIGHT_ERROR] * 3)
        channel.send_message(sender, "blocking")
        assert channel.receive_message(receiver, decoder) == ("blocking", [])
        assert asyncio.run(send_and_receive(sender, receiver)) == ["base", "next"]


def test_lasting_etoomanyrefs_is_reported_as_a_shortage(monkeypatch):
    refuse_sends(monkeypatch, repeat(IN_FLIGHT_ERROR))
    monkeypatch.setattr(async_channel, "IN_FLIGHT_TIMEOUT_SECONDS", 0.01)

    async def wait_for_error(sender):
        errors = asyncio.Queue()
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, details: errors.put_nowait(details["exception"]))
        AsyncChannel(sender, Mock(), print).send("base")
        return await errors.get()

    sender, receiver = channel.create_socket_pair()
    with sender, receiver:
        assert "in flight" in describe_shortage(asyncio.run(wait_for_error(sender)))
