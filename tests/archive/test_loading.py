import subprocess
import sys
import uuid
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
import xarray

import tideover
from tests.archive.support import commit_states, create_job, run_command
from tests.state.support import describe_state
from tests.store.minio import BUCKET
from tests.store.servers import TOKEN
from tideover.archive.reader import RetiredCheckpointError
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.store.checkpoints import CheckpointStore
from tideover.store.location import open_store


def create_states(step):
    states = [{"u": np.arange(5.0) * step + rank, "step": step} for rank in range(6)]
    states[4]["only"] = [states[4]["u"][::-2], np.random.default_rng(4)]
    return states


@pytest.fixture
def store(tmp_path):
    store = open_store(str(tmp_path), "job", create=True)
    create_job(store, 3, 2)
    for step in (10, 20):
        commit_states(store, step, create_states(step))
    return store


@pytest.mark.parametrize("kind", ["directory", "file_server", "minio"])
def test_every_store_kind_loads_and_exports(kind, request, tmp_path, monkeypatch):
    location = str(tmp_path)
    if kind == "file_server":
        location = request.getfixturevalue("file_server").url
    elif kind == "minio":
        request.getfixturevalue("minio")
        location = f"s3://{BUCKET}/{uuid.uuid4().hex}"
    monkeypatch.setenv("TIDEOVER_TOKEN", TOKEN)
    store = open_store(location, "job", TOKEN, create=True)
    create_job(store, 3, 2)
    with pytest.raises(ConfigurationError, match="has no checkpoint in the store"):
        tideover.load_checkpoint(location, "job")
    commit_states(store, 10, create_states(10))
    commit_states(store, 20, create_states(20), level="memory")

    checkpoint = tideover.load_checkpoint(location, "job")
    run_command("export", "--store", location, "--job", "job", "--output", tmp_path / "export")

    assert (checkpoint.step, checkpoint.rank_count) == (10, 6)
    assert describe_state(checkpoint.states) == describe_state(dict(enumerate(create_states(10))))
    with xarray.open_dataset(tmp_path / "export" / "rank-5.nc") as dataset:
        assert dataset["u"].values.tolist() == [5, 15, 25, 35, 45]
    with pytest.raises(ConfigurationError, match="'missing'"):
        tideover.load_checkpoint(location, "missing")


def test_selection(store, tmp_path):
    checkpoint = tideover.load_checkpoint(tmp_path, "job", step=10, ranks=[4, 1], keys="step")
    assert checkpoint.states == {1: {"step": 10}, 4: {"step": 10}}
    states = tideover.load_checkpoint(tmp_path, "job", ranks=range(3, 5), keys=["only"]).states
    assert [list(state) for state in states.values()] == [[], ["only"]]
    assert tideover.load_checkpoint(tmp_path, "job", ranks=np.int64(5)).states[5]["step"] == 20


@pytest.mark.parametrize(
    ("selection", "message"),
    [
        ({"step": 15}, "only of step 10 and 20"),
        ({"ranks": range(10**12)}, "ranks 0 to 5, not 6"),
        ({"ranks": -1}, "not -1"),
        ({"keys": ["u", "v"]}, r"the key 'v'.*\['u', 'step', 'only'\]"),
    ],
)
def test_invalid_selection(store, tmp_path, selection, message):
    with pytest.raises(ConfigurationError, match=message):
        tideover.load_checkpoint(tmp_path, "job", **selection)


def test_states_beyond_the_memory_are_refused(store, tmp_path, monkeypatch):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=1000))
    with pytest.raises(ConfigurationError, match="pass fewer ranks"):
        tideover.load_checkpoint(tmp_path, "job")
    assert len(tideover.load_checkpoint(tmp_path, "job", keys="step").states) == 6


@pytest.mark.parametrize("damage", ["flipped bit", "truncated", "missing", "consistent swap"])
def test_damage_is_detected(store, tmp_path, damage):
    prefix = "checkpoints/source-id"
    key = f"{prefix}/1-0-20/1-0.piece"
    data = store.get(key)
    if damage == "flipped bit":
        store.put(key, data[:70] + bytes([data[70] ^ 1]) + data[71:])
    elif damage == "truncated":
        store.put(key, data[:-1])
    elif damage == "missing":
        store.delete(key)
    else:  # Only the commit record shows that these pieces and their index are wrong.
        other = open_store(str(tmp_path), "other", create=True)
        create_job(other, 3, 2)
        commit_states(other, 20, create_states(21))
        for name in other.list_keys(prefix):
            store.put(name, other.get(name))
    with pytest.raises(CorruptDataError, match="step 20 of the job 'job' is corrupt"):
        tideover.load_checkpoint(tmp_path, "job")
    with pytest.raises(CorruptDataError):
        run_command("export", "--store", tmp_path, "--job", "job", "--output", tmp_path / "export")
    assert not (tmp_path / "export").exists()
    assert tideover.load_checkpoint(tmp_path, "job", step=10).step == 10


@pytest.mark.parametrize("reader", ["load", "load with step", "export"])
def test_running_job_retires_the_checkpoint_during_the_read(store, tmp_path, monkeypatch, reader):
    download_piece = CheckpointStore.download_piece

    def advance_job_and_download(self, key, index, *arguments):
        if (key, index) == (("1-0-20", 2), 1):
            for step in (30, 40):
                commit_states(store, step, create_states(step))
        download_piece(self, key, index, *arguments)

    monkeypatch.setattr(CheckpointStore, "download_piece", advance_job_and_download)
    monkeypatch.chdir(tmp_path)
    if reader == "load":
        states = tideover.load_checkpoint(tmp_path, "job").states
        assert [state["step"] for state in states.values()] == [40] * 6
    elif reader == "export":
        assert run_command("export", "--store", tmp_path, "--format", "npz") == "job-step-40\n"
        assert [np.load(path)["step"] for path in tmp_path.glob("job-step-*/*")] == [40] * 6
    else:
        with pytest.raises(RetiredCheckpointError, match="replaced by newer ones"):
            tideover.load_checkpoint(tmp_path, "job", step=20)


def test_import_of_tideover_loads_no_store_module():
    code = "import sys, tideover; tideover.init; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "tideover.job.handle" in modules
    assert not [name for name in modules if name.startswith(("tideover.store", "netCDF4"))]
