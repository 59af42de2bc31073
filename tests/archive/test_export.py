import netCDF4
import numpy as np
import pytest
import xarray
from typer.testing import CliRunner

from tests.archive.support import commit_states, create_job, run_command
from tests.state.support import describe_items
from tideover.cli.main import app
from tideover.errors import ConfigurationError
from tideover.store.location import open_store

FIELD = np.arange(24.0).reshape(2, 3, 4)
RECORDS = np.array(
    [(1, (2, 3), (4j,)), (5, (6, 7), (8j,))],
    np.dtype([("id", ">i2"), ("x", "f4", 2), ("inner", [("z", "c8")])], align=True),
)
ARRAYS = {
    **{f"type_{code}": np.array([0, 1, 127], code) for code in "bBhHiIlLqQfd"},
    "fill_values": np.array([netCDF4.default_fillvals["f8"], -0.0, np.nan, np.inf]),
    "big_endian": FIELD.astype(">f8"),
    "fortran": np.asfortranarray(FIELD),
    "view": FIELD[:, ::-1, 1],
    "broadcast": np.broadcast_to(np.arange(3), (2, 3)),
    "square": np.eye(3),
    "empty": np.zeros((0, 3)),
    "zero_dimensional": np.array(2.5),
    "mask": FIELD > 5,
    "half": np.array([0.1, np.inf], np.float16),
    "bytes_array": np.array([b"a\0b", b""]),
    "text": np.array([["é", "a\0b"], ["", "😀"]]),
    "no_text": np.array([], "U3"),
}
CONVERTED_ARRAYS = {
    "records": RECORDS,
    "spectrum": FIELD * (1 + 2j),
    "dates": np.array(["2030-01-02", "NaT"], ">M8[D]"),
    "long": np.array([1, 3], np.longdouble) / 7,
    "opaque": np.array([b"ab", b"cd"], "V2"),
    "no_fields": np.zeros(2, []),
    "deep": np.arange(2).reshape((1,) * 39 + (2,)),
}
KEYS = [
    *("", " ", ".", "..", "../../escape", "/etc/passwd", "a/b", "a.b", "a_b", "a b", "a\0b", "a\n"),
    *("é", "e\u0301", "\udc80", "θ", "1", "-1", "file", "rank", "step", "tideover_rank", "_x"),
    *("axis0_2", "_nc4_non_coord_a_b", "x" * 300, "x" * 301, "é" * 150),
    *(1, -1, 2**80, 1.5, float("nan"), float("nan"), None, False, b"1", (1, "a"), np.float32(3)),
]


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def save_states(*states):
    store = open_store("tideover-store", "job", create=True)
    create_job(store, len(states))
    commit_states(store, 7, states)


def export_state(state):
    """Return the variables as xarray reads the NetCDF file, and as NumPy reads the archive."""
    save_states(state)
    assert run_command("export") == "job-step-7\n"
    run_command("export", "--format", "npz", "--output", "archive")
    with np.load("archive/rank-0.npz") as archive:
        return xarray.load_dataset("job-step-7/rank-0.nc"), dict(archive)


def test_arrays_keep_their_values():
    dataset, archive = export_state({**ARRAYS, **CONVERTED_ARRAYS})

    for name, array in {**ARRAYS, **CONVERTED_ARRAYS}.items():
        assert (archive[name].dtype, archive[name].shape) == (array.dtype, array.shape)
        assert describe_items(archive[name]) == describe_items(array)
    for name, array in ARRAYS.items():
        assert dataset[name].shape == array.shape, name
        assert dataset[name].values.astype(array.dtype).tobytes() == array.tobytes(), name
    assert (dataset["mask"].dtype, dataset["type_H"].dtype) == (bool, np.uint16)
    assert dataset["records.id"].values.tolist() == [1, 5]
    assert dataset["records.x"].values.tolist() == [[2, 3], [6, 7]]
    assert dataset["records.inner.z.imag"].values.tolist() == [4, 8]
    assert dataset["records.inner.z.imag"].key == "state['records']['inner']['z'].imag"
    spectrum = dataset["spectrum.real"] + 1j * dataset["spectrum.imag"]
    assert np.array_equal(spectrum, CONVERTED_ARRAYS["spectrum"])
    for name in ("dates", "long", "opaque"):
        restored = dataset[name].values.view(dataset[name].numpy_dtype).reshape(2)
        assert list(map(repr, restored)) == list(map(repr, CONVERTED_ARRAYS[name]))
    deep = dataset["deep"]
    assert np.array_equal(deep.values.reshape(deep.numpy_shape), CONVERTED_ARRAYS["deep"])


def test_scalars_containers_and_objects():
    class Model:
        def state_dict(self):
            return {"u": np.ones(2), "time": 1.5}

        def load_state_dict(self, values):
            raise AssertionError

    generator = np.random.default_rng(1)
    state = {
        "ocean": {"model": Model(), "levels": [np.zeros(2), np.ones(2)]},
        "scalars": (
            True,
            2**64 - 1,
            -(10**30),
            "text\udc80",
            "",
            b"\0\1",
            np.int8(3),
            None,
            {},
            [],
        ),
        "history": [(0, 0.5), (1, np.float64(1.5))],
        "counts": [1, 2**63],
        "inexact": [2**53 + 1, 0.5],
        "signed": [-1, 2**63],
        "ragged": [[1], [2, 3]],
        "names": ["a", "bc"],
        "rng": generator,
    }
    expected = {
        "ocean.model.u": [1, 1],
        "ocean.model.time": 1.5,
        "ocean.levels.0": [0, 0],
        "ocean.levels.1": [1, 1],
        "scalars.0": True,
        "scalars.1": 2**64 - 1,
        "scalars.2": str(-(10**30)),
        "scalars.3": "text\udc80",
        "scalars.4": "",
        "scalars.5": [0, 1],
        "scalars.6": 3,
        "history": [[0, 0.5], [1, 1.5]],
        "counts": [1, 2**63],
        "inexact.0": 2**53 + 1,
        "inexact.1": 0.5,
        "signed.0": -1,
        "signed.1": 2**63,
        "ragged.0": [1],
        "ragged.1": [2, 3],
        "names": ["a", "bc"],
        "rng.bit_generator": "PCG64",
        "rng.state.state": str(generator.bit_generator.state["state"]["state"]),
        "rng.state.inc": str(generator.bit_generator.state["state"]["inc"]),
        "rng.has_uint32": 0,
        "rng.uinteger": 0,
        "tideover_rank": 0,
        "tideover_step": 7,
    }

    dataset, archive = export_state(state)

    assert {name: array.tolist() for name, array in archive.items()} == expected
    values = {name: variable.values.tolist() for name, variable in dataset.variables.items()}
    assert values == {**expected, "scalars.3": "text\\udc80"}


def test_every_key_gets_a_variable_of_its_own(tmp_path):
    state = {key: np.full(2, index) for index, key in enumerate(KEYS)}
    state["a"] = {"b": np.full(2, len(KEYS))}

    dataset, archive = export_state(state)

    expected_keys = [*(f"state[{key!r}]" for key in KEYS), "state['a']['b']"]
    assert {int(item[0]): item.key for item in dataset.values()} == dict(enumerate(expected_keys))
    assert set(archive) == set(dataset.variables)
    assert all(np.array_equal(archive[name], dataset[name]) for name in archive)
    assert {"a.b", "a_b", "a b", "é", "θ", "1", "file", "rank", "step", "_x"} < set(archive)
    assert dataset["a.b"].key == "state['a']['b']"
    assert {path.name for path in tmp_path.iterdir()} == {"tideover-store", "job-step-7", "archive"}


def test_selection_and_concatenation(tmp_path):
    states = [
        {"ocean": {"u": np.full(3, rank), "uv": 1, "w": {"x": 2}}, "a/b": 3} for rank in range(11)
    ]
    states[9]["extra"] = 1
    save_states(*states)

    keys = ["--key", "ocean.u", "--key", "ocean.w", "--key", "a/b"]
    run_command("export", "--step", 7, "--rank", "1-2, 10", "--rank", 2, *keys)
    run_command("export", "--key", "extra", "--output", "a/b")

    paths = sorted((tmp_path / "job-step-7").iterdir())
    assert [path.name for path in paths] == ["rank-01.nc", "rank-02.nc", "rank-10.nc"]
    dataset = xarray.concat(map(xarray.load_dataset, paths), "tideover_rank", data_vars="all")
    assert [item.key for item in dataset.values()] == [
        "state['ocean']['u']",
        "state['ocean']['w']['x']",
        "state['a/b']",
    ]
    assert dataset["ocean.u"].sel(tideover_rank=10).values.tolist() == [10, 10, 10]
    assert [path.name for path in (tmp_path / "a/b").iterdir()] == ["rank-09.nc"]


def test_invalid_selection_writes_nothing(tmp_path):
    save_states({"u": 1})
    for options, message in [
        (["--key", "v"], "no selected rank has --key v; .* are: u"),
        (["--rank", "0-999999999"], "ranks 0 to 0, not 1"),
        (["--step", "8"], "only of step 7"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            run_command("export", *options)
    for ranks in ("2-1", "a", "", "1,"):
        assert CliRunner().invoke(app, ["export", "--rank", ranks]).exit_code == 2
    assert [path.name for path in tmp_path.iterdir()] == ["tideover-store"]


def test_existing_files_are_never_overwritten(tmp_path):
    save_states({"u": 1})
    (tmp_path / "results").mkdir()
    run_command("export", "--output", "results")
    path = tmp_path / "results" / "rank-0.nc"
    path.write_text("edited")
    with pytest.raises(ConfigurationError, match="is not empty"):
        run_command("export", "--output", "results")
    with pytest.raises(ConfigurationError, match="cannot write to"):
        run_command("export", "--output", path)
    assert (list(path.parent.iterdir()), path.read_text()) == ([path], "edited")
