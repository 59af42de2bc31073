import errno
import os
import socket

import pytest
from msgspec.structs import replace

from tests.launcher.fake_cluster import create_settings
from tideover.agent import memory
from tideover.agent.startup.preflight import check_address
from tideover.agent.startup.registration import register_job
from tideover.errors import ConfigurationError
from tideover.protocol.records import FORMAT_VERSION, JobDescription
from tideover.store.location import open_store

JOB = JobDescription(
    format_version=FORMAT_VERSION, job_id="id", group_count=1, group_size=1, identity={}
)


def advertise(host):
    return replace(create_settings().node, advertised_host=host)


def raise_error(error):
    def function(*_):
        raise error

    return function


def test_advertised_host_must_lead_to_the_listener(monkeypatch):
    check_address(advertise("localhost"))
    with pytest.raises(ConfigurationError, match=r"cannot connect to 0\.0\.0\.0"):
        check_address(advertise("0.0.0.0"))
    monkeypatch.setattr(socket, "getaddrinfo", raise_error(socket.gaierror(socket.EAI_NONAME, "")))
    with pytest.raises(ConfigurationError, match=r"'misspelt'.*--advertise"):
        check_address(advertise("misspelt"))


@pytest.mark.parametrize(
    "error", [TimeoutError("timed out"), socket.gaierror(socket.EAI_AGAIN, "")]
)
def test_inconclusive_address_check_only_warns(monkeypatch, capfd, error):
    monkeypatch.setattr(socket, "create_connection", raise_error(error))
    check_address(advertise("localhost"))
    assert "warning" in capfd.readouterr().err


def test_file_system_without_hard_links_is_refused(tmp_path, monkeypatch):
    store = open_store(str(tmp_path), "job", create=True)
    monkeypatch.setattr(os, "link", raise_error(OSError(errno.EOPNOTSUPP, "not supported")))
    with pytest.raises(ConfigurationError, match="no atomic create"):
        register_job(store, JOB)
    assert store.list_keys("") == []


def test_node_joins_if_the_store_is_full_but_not_if_it_is_read_only(tmp_path, monkeypatch):
    store = open_store(str(tmp_path), "job", create=True)
    register_job(store, JOB)
    monkeypatch.setattr(os, "link", raise_error(OSError(errno.ENOSPC, "full")))
    assert register_job(store, JOB) == JOB
    monkeypatch.setattr(os, "link", raise_error(OSError(errno.EROFS, "read-only")))
    with pytest.raises(ConfigurationError, match="read-only"):
        register_job(store, JOB)


def test_store_below_a_file_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ConfigurationError, match="Not a directory"):
        open_store(str(tmp_path / "file"), "job", create=True)


@pytest.mark.parametrize(
    "files",
    [
        {
            "membership": "0::/job/step\n",
            "job/step/memory.max": "max\n",
            "job/memory.max": "1000\n",
            "job/memory.current": "700\n",
            "job/memory.stat": "anon 400\nactive_file 100\ninactive_file 200\n",
        },
        {
            "membership": "5:cpu,cpuacct:/other\n4:memory:/outside/the/container\n",
            "memory/memory.limit_in_bytes": "1000\n",
            "memory/memory.usage_in_bytes": "700\n",
            "memory/memory.stat": "active_file 1\ntotal_active_file 300\n",
        },
    ],
    ids=["v2", "v1"],
)
def test_control_group_limits_the_memory(tmp_path, monkeypatch, files):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(memory, "MEMBERSHIP_FILE", tmp_path / "membership")
    monkeypatch.setattr(memory, "CGROUP_ROOT", tmp_path)
    assert memory.read_memory() == memory.Memory(total_bytes=1000, available_bytes=600)
