"""A node joins only with the packages of the job's first node."""

import sys

import pytest

from tests.file_storage.harness import JOB_ID
from tideover.agent.files import software
from tideover.errors import ConfigurationError

STANZA = "Package: {}\nStatus: install ok {}\nArchitecture: amd64\nVersion: {}\n\n"


@pytest.fixture
def join_node(store, tmp_path, monkeypatch):
    monkeypatch.setattr(software, "DPKG_STATUS_PATH", tmp_path / "status")
    monkeypatch.setattr(software, "list_read_only_directories", lambda: (str(tmp_path),))
    monkeypatch.setattr(sys, "path", [str(tmp_path), *sys.path])
    (tmp_path / "solver-1.0.dist-info").mkdir()

    def join(stanzas=(("libm", "installed", "2"),), module_digest="a", script_digest="a"):
        (tmp_path / "status").write_text("".join(STANZA.format(*item) for item in stanzas))
        record = (
            f"solver.py,sha256={module_digest},1\n../../../bin/solve,sha256={script_digest},1\n"
        )
        (tmp_path / "solver-1.0.dist-info" / "RECORD").write_text(record)
        software.check_software(store, JOB_ID, software.list_packages())

    join()
    return join


def test_only_a_change_of_the_first_nodes_packages_is_refused(join_node):
    join_node([("libm", "installed", "2"), ("htop", "installed", "3")], script_digest="b")
    with pytest.raises(ConfigurationError, match="libm:amd64 was 2 and is now 3"):
        join_node([("libm", "installed", "3")])
    with pytest.raises(ConfigurationError, match="libm:amd64 was 2 and is now missing"):
        join_node([("libm", "config-files", "2")])
    with pytest.raises(ConfigurationError, match=r"Python package solver was 1\.0"):
        join_node(module_digest="b")
