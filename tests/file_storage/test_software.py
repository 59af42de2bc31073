"""A node joins only with the software of the job's first node."""

import base64
import hashlib
import itertools
import os
import shutil
import sys
import threading

import pytest

from tests.file_storage.harness import JOB_ID
from tideover.agent.files import installers, software
from tideover.errors import ConfigurationError

STANZA = "Package: {}\nStatus: install ok {}\nArchitecture: amd64\nVersion: {}\n\n"
INSTALLED_FILES = {"solver.py": "order = 2", "libm.so": "code", "local.py": "value = 1"}


class Machine:
    """`libm.so` is of a system package, `solver.py` of a Python package, and `local.py` of none."""

    def __init__(self, directory, store):
        self.prefix, self.database, self._store = directory / "prefix", directory / "dpkg", store

    def install(self, stanzas=(("libm", "installed", "2"),), script_digest="a", time=1000, **files):
        shutil.rmtree(self.prefix, ignore_errors=True)
        (self.prefix / "solver-1.0.dist-info").mkdir(parents=True)
        (self.database / "info").mkdir(parents=True, exist_ok=True)
        files = INSTALLED_FILES | files
        digest = base64.urlsafe_b64encode(hashlib.sha256(files["solver.py"].encode()).digest())
        files["solver-1.0.dist-info/RECORD"] = (
            f"solver.py,sha256={digest.decode().rstrip('=')},1\n"
            f"../bin/solve,sha256={script_digest},1\n"
        )
        files[self.database / "status"] = "".join(STANZA.format(*item) for item in stanzas)
        files[self.database / "info/libm.list"] = f"/.\n{self.prefix}/libm.so\n"
        for name, text in files.items():
            (self.prefix / name).write_text(text)
            os.utime(self.prefix / name, (time, time))
        return self

    def join(self, is_new=False):
        software.check_software(self._store, JOB_ID, (), is_new)


@pytest.fixture
def machine(store, tmp_path, monkeypatch):
    machine = Machine(tmp_path.resolve(), store)
    monkeypatch.setattr(installers, "DPKG_DIRECTORY", machine.database)
    for module in (installers, software):
        monkeypatch.setattr(module, "list_read_only_directories", lambda: (str(machine.prefix),))
    monkeypatch.setattr(sys, "path", [str(machine.prefix), *sys.path])
    machine.install().join()
    return machine


def test_equal_installation_joins_with_other_times_and_a_further_system_package(machine):
    stanzas = [("libm", "installed", "2"), ("htop", "installed", "3")]
    machine.install(stanzas, script_digest="b", time=2000)
    (machine.prefix / "solver.py").touch()
    (machine.prefix / "__pycache__").mkdir()
    (machine.prefix / "__pycache__/solver.pyc").touch()
    machine.join()


def test_other_package_is_refused(machine):
    with pytest.raises(ConfigurationError, match="libm:amd64 was 2 and is now 3"):
        machine.install([("libm", "installed", "3")]).join()
    with pytest.raises(ConfigurationError, match="libm:amd64 was 2 and is now missing"):
        machine.install([("libm", "config-files", "2")]).join()
    with pytest.raises(ConfigurationError, match=r"Python package solver was 1\.0"):
        machine.install(**{"solver.py": "order = 4"}).join()
    (machine.install().prefix / "optional-1.dist-info").mkdir()
    (machine.prefix / "optional-1.dist-info/RECORD").touch()
    with pytest.raises(ConfigurationError, match="Python package optional was missing"):
        machine.join()


@pytest.mark.parametrize("name", [*INSTALLED_FILES, "sitecustomize.py"])
def test_hand_edit_must_be_on_all_machines(machine, name):
    def edit_file():
        (machine.prefix / name).write_text(INSTALLED_FILES.get(name, "").upper())

    edit_file()
    with pytest.raises(ConfigurationError, match=f"{name}' was edited"):
        machine.join()
    machine.join(is_new=True)
    with pytest.raises(ConfigurationError, match=f"{name}' was edited"):
        machine.install().join()
    edit_file()
    machine.join()


@pytest.mark.parametrize("name", ["solver.py", "local.py"])
def test_removed_module_is_refused(machine, name):
    (machine.prefix / name).unlink()
    with pytest.raises(ConfigurationError, match=f"{name}' was edited, added or removed"):
        machine.join()


def test_large_hand_copied_file_is_compared_by_content_if_its_time_differs(machine, monkeypatch):
    monkeypatch.setattr(software, "REHASHED_LIMITS", (0, 0))
    machine.join(is_new=True)
    machine.install(time=2000).join()
    with pytest.raises(ConfigurationError, match=r"local\.py' was edited"):
        machine.install(time=2000, **{"local.py": "value = 2"}).join()
    monkeypatch.setattr(software, "HASHED_LIMITS", (0, 0))
    machine.install().join(is_new=True)
    with pytest.raises(ConfigurationError, match=r"local\.py' has another modification time"):
        machine.install(time=2000).join()


def test_node_stops_hashing_once_another_has_created_the_record(machine, store, monkeypatch):
    key = f"{software.get_record_prefix(JOB_ID)}/software"
    record = store.get(key)
    store.delete(key)
    (machine.prefix / "local.py").write_text("value = 2")
    monkeypatch.setattr(software, "RECORD_POLL_SECONDS", 0)
    monkeypatch.setattr(software.zlib, "compress", None)  # It encodes no record of its own.
    monkeypatch.setattr(software, "_compute_digest", lambda path: store.put(key, record) or b"own")
    with pytest.raises(ConfigurationError, match=r"local\.py' was edited"):
        machine.join()


def test_walk_of_a_cold_disk_finds_the_same_files(machine, monkeypatch):
    monkeypatch.setattr(software, "_count_read_sectors", itertools.count(step=1 << 20).__next__)
    machine.join()
    (machine.prefix / "first/second").mkdir(parents=True)
    (machine.prefix / "first/second/added.py").touch()
    with pytest.raises(ConfigurationError, match=r"added\.py' was edited"):
        machine.join()


@pytest.mark.parametrize("sector_count", [0, 1 << 20])
def test_small_files_are_hashed_by_threads_only_on_a_cold_disk(machine, monkeypatch, sector_count):
    threads, compute_digest = set(), software._compute_digest

    def record_thread(path):
        threads.add(threading.current_thread())
        return compute_digest(path)

    for index in range(2 * software.BATCH_ITEM_COUNT):
        (machine.prefix / f"header-{index}.h").write_text(str(index))
    monkeypatch.setattr(software, "_compute_digest", record_thread)
    monkeypatch.setattr(software, "_count_read_sectors", itertools.count(0, sector_count).__next__)
    machine.join(is_new=True)
    machine.join()
    assert (threads == {threading.current_thread()}) == (sector_count == 0)
    (machine.prefix / "header-0.h").write_text("1")
    with pytest.raises(ConfigurationError, match=r"header-0\.h' was edited"):
        machine.join()


def test_large_file_is_compared_by_content(machine):
    (path := machine.prefix / "large.so").write_bytes(bytes(2 << 20))
    machine.join(is_new=True)
    machine.join()
    path.write_bytes(b"1" * (2 << 20))
    with pytest.raises(ConfigurationError, match=r"large\.so' was edited"):
        machine.join()


def test_survey_in_a_subprocess_equals_the_own_walk(store, monkeypatch):
    with software.start_survey(()) as read_survey, monkeypatch.context() as patch:
        patch.setattr(software, "read_installation", None)
        software.check_software(store, JOB_ID, (), False, read_survey)
    software.check_software(store, JOB_ID, (), False)


def test_survey_loses_only_the_files_at_hidden_paths(machine, store):
    def check_survey(*hidden_paths):
        installation = installers.read_installation()
        files = dict(software._list_local_files(installation, set()))
        survey = software.Software(installation.packages, files)
        software.check_software(store, JOB_ID, map(str, hidden_paths), False, lambda: survey)

    hidden_paths = machine.prefix / "cache", machine.prefix / "log", machine.prefix.parent
    (machine.prefix / "cache").mkdir()
    (machine.prefix / "cache/page").touch()
    (machine.prefix / "log").touch()
    check_survey(*hidden_paths)
    (machine.prefix / "logger.py").touch()
    with pytest.raises(ConfigurationError, match=r"in 1 packages or files:\n.*logger\.py"):
        check_survey(*hidden_paths)


def test_failed_survey_is_repeated_by_the_caller(machine, store, monkeypatch):
    (machine.prefix / "local.py").write_text("value = 2")
    monkeypatch.setattr(sys, "executable", shutil.which("false"))
    with (
        software.start_survey(()) as read_survey,
        pytest.raises(ConfigurationError, match=r"local\.py' was edited"),
    ):
        software.check_software(store, JOB_ID, (), False, read_survey)
