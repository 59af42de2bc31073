import asyncio
import contextlib
import os
import signal
import sys
from pathlib import Path

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from tests.launcher.fake_cluster import create_settings, wait_until
from tideover.errors import StoreError
from tideover.launcher import fork_client
from tideover.launcher.fork_messages import StartNode
from tideover.launcher.helper_process import HelperProcess
from tideover.launcher.store_process import ServerSettings, StoreProcess
from tideover.store.location import open_store


def test_fork_server_leaves_no_process_or_directory(tmp_path):
    async def run():
        template = replace(
            create_settings().node, work_directory=str(tmp_path), cache_directory=str(tmp_path)
        )
        search_path = os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])
        process = HelperProcess("tests.launcher.idle_fork_server", {"PYTHONPATH": search_path})
        client = fork_client.ForkClient(process, template)
        reading = asyncio.create_task(client.read_messages())
        pids = {}
        try:
            for node_id in ("dying", "detached"):
                forked, connection = await client.start_node(StartNode(node_id, "domain"))
                with connection:
                    child_pid = int(await asyncio.get_running_loop().sock_recv(connection, 16))
                pids[node_id] = (forked.pid, child_pid)
                assert os.getpgid(forked.pid) == forked.pid
                assert os.getsid(forked.pid) == forked.pid
                assert [os.path.isdir(path) for path in forked.directories] == [True, True]
            os.kill(pids["dying"][0], signal.SIGKILL)
            assert await client.wait_for_exit("dying") == -signal.SIGKILL
            await wait_until(lambda: not psutil.pid_exists(pids["dying"][1]))
            assert all(map(psutil.pid_exists, pids["detached"]))
        finally:
            await client.close()
            await reading
        assert not any(map(psutil.pid_exists, pids["detached"]))

    uvloop.run(run())
    assert list(tmp_path.iterdir()) == []


def read_writable_memory(pid):
    parts = []
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, permissions = line.split()[:2]
            start, end = (int(item, 16) for item in addresses.split("-"))
            if permissions.startswith("rw"):
                with contextlib.suppress(OSError):  # It was unmapped meanwhile.
                    parts.append(os.pread(memory.fileno(), end - start, start))
    return b"".join(parts)


def test_many_nodes_share_their_sandbox_code_but_no_secret(tmp_path, monkeypatch):
    token, credential = os.urandom(16).hex(), os.urandom(16).hex()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", credential)
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(Path(__file__).parents[2]), *sys.path]))
    monkeypatch.setattr(
        fork_client,
        "HelperProcess",
        lambda _, environment: HelperProcess("tests.launcher.idle_fork_server", environment),
    )

    async def run():
        template = create_settings(group_count=fork_client.MIN_SHARING_NODE_COUNT).node
        template = replace(template, work_directory=str(tmp_path), token=token)
        client = fork_client.ForkClient(fork_client.start_fork_server({}), template)
        reading = asyncio.create_task(client.read_messages())
        try:
            for node_id in ("first", "second"):
                forked, connection = await client.start_node(StartNode(node_id, "domain"))
                with connection:
                    child_pid = int(await asyncio.get_running_loop().sock_recv(connection, 16))
            agent, child = psutil.Process(forked.pid), psutil.Process(child_pid)
            await wait_until(child.environ)  # It is empty during the exec.
            assert child.environ()["AWS_SECRET_ACCESS_KEY"] == credential
            (server,) = set(agent.children()) - {child}
            assert server.cmdline() == agent.cmdline()
            assert token.encode() in read_writable_memory(agent.pid)
            await wait_until(lambda: server.status() == psutil.STATUS_SLEEPING)
            memory = read_writable_memory(server.pid)
            assert b"AWS_SECRET_ACCESS_KEY" in memory
            assert token.encode() not in memory
            assert credential.encode() not in memory
        finally:
            await client.close()
            await reading

    uvloop.run(run())


def test_fork_server_without_settings_is_discarded():
    children = psutil.Process().children()
    process = fork_client.start_fork_server({})
    (child,) = set(psutil.Process().children()) - set(children)

    process.discard_if_unused()

    assert not child.is_running()


def test_store_outage_begins_and_ends(tmp_path):
    async def run():
        process = StoreProcess(ServerSettings(str(tmp_path), "token", None))
        try:
            store = open_store(await process.wait_for_url(), "job", "token", create=True)
            store.put("key", b"value")
            with process.degrade(0.0), process.degrade(0.5):
                await process.wait_until_applied()
                with pytest.raises(StoreError):
                    store.get("key")
            await process.wait_until_applied()
            assert store.get("key") == b"value"
        finally:
            await process.close()

    uvloop.run(run())
