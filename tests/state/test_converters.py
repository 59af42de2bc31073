"""The values that have a converter survive a restore, a read and an export."""

import argparse
import array
import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import pathlib
import random
import types
import typing
import uuid
import zoneinfo

import cftime
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr
from hypothesis import given
from hypothesis import strategies as st

from tests.state.support import save_state, start_process
from tideover.archive.netcdf import write_netcdf
from tideover.archive.npz import write_npz
from tideover.archive.variables import list_variables
from tideover.errors import ProgramError
from tideover.job.variables import Variables
from tideover.state.codec import encode_state, read_state, restore_state

BERLIN = zoneinfo.ZoneInfo("Europe/Berlin")


class Phase(enum.Enum):
    SOLID = "s"
    LIQUID = "l"


class Options(enum.IntFlag):
    A = 1
    B = 2


class Point(typing.NamedTuple):
    x: float
    y: object


@dataclasses.dataclass
class Fields:
    u: np.ndarray
    history: list = dataclasses.field(default_factory=list)

    def __post_init__(self):
        self.u += 1


@dataclasses.dataclass(frozen=True, slots=True)
class Cell:
    row: int


class Particle:
    __slots__ = ("__mass", "unset")

    def __init__(self):
        self.__mass = 2.0

    def __repr__(self):
        return f"Particle({self.__mass}, {hasattr(self, 'unset')})"


def create_table():
    index = pd.date_range("2000-03-25", periods=3, tz=BERLIN, name="time")
    table = pd.DataFrame(np.arange(6.0).reshape(3, 2), index, ["a", "b"])
    table["c"] = 0.5
    table["text"], table["objects"] = ["x", None, "z"], [1, "a", None]
    table["category"], table["nullable"] = pd.Categorical(list("aba")), pd.array([1, None, 3])
    table["time"], table["duration"] = np.array([1, 2, 3], "M8[s]"), np.array([1, 2, 3], "m8[ms]")
    table["zoned"], table["period"] = index, pd.period_range("2000-01", periods=3, freq="M")
    table.attrs["unit"] = "K"
    return table


def create_dataset():
    times = xr.date_range("2000", periods=2, calendar="noleap", use_cftime=True)
    coordinates = {"time": times, "x": np.arange(3, dtype="f4"), "name": ["a"]}
    return xr.Dataset({"t": (("time", "x"), np.ones((2, 3)), {"unit": "K"})}, coordinates)


def create_sparse_arrays():
    formats = ("bsr", "coo", "csc", "csr", "dia", "dok", "lil")
    classes = (scipy.sparse.csr_array, scipy.sparse.csr_matrix)
    return [kind(np.eye(2)).asformat(name) for name in formats for kind in classes]


# `read_state` returns these with their types.
LIBRARY_VALUES = {
    "times": lambda: [
        datetime.datetime(2000, 10, 29, 2, 30, 0, 7, BERLIN, fold=1),
        datetime.time(1, tzinfo=datetime.timezone(datetime.timedelta(hours=1), "CET")),
        datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC),
        datetime.date.max,
        datetime.timedelta.min,
        np.datetime64("2000-01-01"),
    ],
    "cftime": lambda: [
        cftime.datetime(0, 2, 30, calendar="360_day"),
        cftime.DatetimeJulian(1, 1, 1, 5),
        cftime.num2date(np.arange(4).reshape(2, 2), "days since 2000-01-01", "noleap").T,
        cftime.num2pydate(1, "days since 2000-01-01"),
    ],
    "numbers": lambda: [*map(decimal.Decimal, ["-0.10", "sNaN7"]), fractions.Fraction(2**70, 3)],
    "others": lambda: [pathlib.Path("a/b"), uuid.UUID(int=5), range(1, 9, 2), np.s_[..., 1::2]],
    "dtypes": lambda: [np.dtype(">f4"), np.dtype(object)],
    "keys": lambda: {datetime.date.min: 1, (frozenset([1]), range(2)): 2},
    "sets": lambda: [{1, 2}, frozenset([(1, 2)]), set(), {None}],
    "containers": lambda: [
        collections.deque([np.ones(2), [1]], 5),
        collections.Counter("abb"),
        collections.defaultdict(list, a=[1]),
        array.array("d", [1.5]),
        types.SimpleNamespace(b=1, a=np.ones(2)),
        argparse.Namespace(steps=3),
    ],
    "masked": lambda: [
        np.ma.array([[1.0, 2.0]], mask=[[0, 1]], fill_value=-9.0, hard_mask=True).T,
        np.ma.zeros(2),
        np.ma.array([(1, 2.0)], "i4,f8", mask=[(0, 1)]),
        np.ma.masked,
    ],
    "subclasses": lambda: [np.eye(2).view(np.matrix) * 2, np.rec.array([(1, 2.0)], "i4,f8")],
    "sparse": create_sparse_arrays,
    "tables": lambda: [create_table(), create_table()["text"], pd.Series([1.0]), pd.DataFrame()],
    "indexes": lambda: [
        pd.MultiIndex.from_product([[1, 2], ["a"]], names=["i", "j"]),
        pd.Index([(1, 2)], tupleize_cols=False),
        *map(pd.Index, (column for _, column in create_table().items())),
    ],
    "pandas scalars": lambda: [
        pd.Timestamp("2000-01-01 00:00:00.000000001", tz=BERLIN),
        *(pd.Timedelta(1), pd.Period("2000Q1"), pd.NaT, pd.NA),
    ],
    "xarray": lambda: [create_dataset(), create_dataset()["t"].stack(point=["time", "x"])],
}
PROGRAM_VALUES = {
    "enums": lambda: {Phase.SOLID: Options.A | Options.B, Cell(1): {Phase.LIQUID}},
    "objects": lambda: [Point(1.0, np.ones(2)), Fields(np.zeros(2)), Cell(2), Particle()],
}
VALUES = LIBRARY_VALUES | PROGRAM_VALUES


def restore_in_new_process(create_program, step_count):
    """Return the saving and the restored state, after asserting that they are saved alike."""
    state, advance, origins = start_process(create_program)
    for step in range(1, step_count):
        advance(state, step)
    saved = save_state(state, origins)
    restored, _, new_origins = start_process(create_program)
    restore_state(restored, saved, new_origins)
    assert saved == save_state(restored, new_origins)
    return state, restored


@pytest.mark.parametrize("first_step", [0, 2])
@pytest.mark.parametrize("name", VALUES)
def test_value_is_restored_with_its_type(name, first_step):
    def advance(state, step):
        if step == first_step:
            state["value"] = VALUES[name]()

    state, restored = restore_in_new_process(lambda: ({}, advance), 3)
    assert repr(restored) == repr(state)


@pytest.mark.parametrize("name", VALUES)
def test_value_is_read_and_exported(tmp_path, name):
    state = read_state(save_state({"value": VALUES[name]()}))
    if name in LIBRARY_VALUES:
        assert repr(state["value"]) == repr(VALUES[name]())
    else:
        restore_state(copy := {}, save_state({"value": VALUES[name]()}))
        assert repr(copy["value"]) == repr(VALUES[name]())
    variables = [variable for _, variable in list_variables(state)]
    write_netcdf(tmp_path / "file.nc", variables, {"rank": 0, "step": 0})
    write_npz(tmp_path / "file.npz", variables, {"rank": 0, "step": 0})
    assert len(dict(np.load(tmp_path / "file.npz"))) == len(variables) + 2 > 2


def test_exported_names_and_values():
    state = {
        "wind": np.ma.array([1.0, 2.0], mask=[0, 1]),
        "dates": [datetime.date(2000, 1, 2)],
        "fields": Fields(np.zeros(1)),
        "phase": Phase.SOLID,
        "point": Point(1.0, {3, 2}),
        "table": pd.DataFrame({"a": [5]}),
        "dataset": xr.Dataset({"t": ("x", [7])}),
    }
    variables = list_variables(read_state(save_state(state)))
    assert {item.name: item.array.tolist() for _, item in variables} == {
        "wind.data": [1.0, 2.0],
        "wind.mask": [False, True],
        "dates": ["2000-01-02"],
        "fields.u": [1.0],
        "phase": "Phase.SOLID",
        "point.x": 1.0,
        "point.y": [2, 3],
        "table.index": [0],
        "table.columns.a": [5],
        "dataset.t": [7],
    }


@pytest.mark.parametrize("first_step", [0, 1])
def test_references_from_set_up_see_the_restored_values(first_step):
    def create_process():
        values = {
            "fields": Fields(np.zeros(2)),
            "wind": np.ma.zeros(2),
            "window": collections.deque(maxlen=2),
            "seen": set(),
            "counts": collections.Counter(),
            "generator": random.Random(1),
            "table": pd.DataFrame({"a": [0.0]}),
            "field": xr.DataArray([0.0]),
        }
        field = values["fields"].u

        def advance(state, step):
            if step == first_step:
                state.update(values)
            field[:] += 1
            values["wind"][step % 2] = np.ma.masked if step == 2 else step
            values["window"].append(values["generator"].gauss())
            values["seen"].add(step)
            values["counts"][step] += 1
            values["table"].loc[step] = step
            values["field"] += 1

        state = {}
        variables = Variables(state, {"values": values})
        origins = variables.collect_origins()
        advance(state, 0)
        return state, advance, origins, values

    state, advance, origins, values = create_process()
    for step in (1, 2):
        advance(state, step)
    new_state, new_advance, new_origins, new_values = create_process()
    restore_state(new_state, save_state(state, origins), new_origins)
    advance(state, 3)
    new_advance(new_state, 3)

    assert all(new_state[key] is value for key, value in new_values.items())
    assert new_values.pop("generator").random() == values.pop("generator").random()
    assert repr(new_values) == repr(values)


def test_tables_that_shared_memory_do_not_write_to_each_other():
    def advance(state, step):
        state["new"] = pd.DataFrame({"a": [float(step)]})
        state["old"] = state["new"].copy(deep=False)

    _, restored = restore_in_new_process(lambda: ({}, advance), 2)
    restored["new"].iloc[0, 0] = 9.0
    assert restored["old"].iloc[0, 0] == 1.0


def test_dataset_that_is_still_in_its_file(tmp_path):
    create_dataset().to_netcdf(tmp_path / "file.nc")
    with xr.open_dataset(tmp_path / "file.nc") as dataset:
        state, _, origins = start_process(lambda: ({}, lambda state, step: None))
        state.update(level=dataset["t"].isel(time=1), all=dataset)
        saved = save_state(state, origins)
    xr.testing.assert_identical(read_state(saved)["all"], create_dataset())


@pytest.mark.parametrize("is_loaded", [False, True])
def test_capture_and_restore_keep_whether_slices_are_views(tmp_path, is_loaded):
    xr.Dataset({"t": (("time", "x"), np.ones((3, 4)))}).to_netcdf(tmp_path / "file.nc")

    def advance(state, step):
        if is_loaded and step == 1:
            assert state["forcing"]["t"].values.all()
        state["forcing"]["t"].isel(time=step).values[:] = 0

    states = restore_in_new_process(
        lambda: ({"forcing": xr.open_dataset(tmp_path / "file.nc")}, advance), 2
    )
    for state in states:
        advance(state, 2)
        field = state["forcing"]["t"]
        assert field.isel(time=[2, 0], x=1).values.tolist() == [0 if is_loaded else 1, 1]
        assert field.T.values.sum() == (4 if is_loaded else 12)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_dataset_keeps_zarr_codecs(tmp_path, zarr_format):
    path = tmp_path / "file.zarr"
    xr.Dataset({"t": ("x", np.ones(4))}).to_zarr(path, consolidated=False, zarr_format=zarr_format)
    state, restored = restore_in_new_process(
        lambda: ({"forcing": xr.open_zarr(path, consolidated=False)}, lambda state, step: None), 1
    )
    expected, actual = (item["forcing"]["t"].encoding for item in (state, restored))
    assert actual["compressors"] == expected["compressors"] != ()
    assert actual.get("serializer") == expected.get("serializer")


def test_restore_does_not_write_into_constant_with_other_values():
    def create_process(point):
        state = {"point": point}
        return state, Variables(state, {})

    state, variables = create_process(Point(1.0, None))
    encoded = encode_state(state, variables.get_labels())
    for x in (1.0, 2.0):
        restored, variables = create_process(constant := Point(x, None))
        restore_state(restored, encoded.pack(), variables.collect_origins(), encoded.identities)
        assert restored == state
        assert (restored["point"] is constant) == (x == 1.0)


def test_local_class_and_lambda_factory_that_appear_later():
    @dataclasses.dataclass(slots=True)
    class Totals:
        by_name: dict

    size = 3

    def advance(state, step):
        if step:
            state["totals"] = Totals(collections.defaultdict(lambda: np.zeros(size)))

    _, restored = restore_in_new_process(lambda: ({}, advance), 2)
    assert type(restored["totals"]) is Totals
    assert restored["totals"].by_name["new"].tolist() == [0, 0, 0]


@pytest.mark.parametrize("kind", [Fields, types.SimpleNamespace])
def test_state_may_be_an_object(kind):
    def advance(state, step):
        state.u = state.u * 2

    state, restored = restore_in_new_process(lambda: (kind(u=np.ones(1)), advance), 3)
    assert restored.u == state.u > 4


def test_paths_name_attributes():
    with pytest.raises(ProgramError, match=r"state\['a'\]\.history\[0\]\['b'\] is not"):
        save_state({"a": Fields(np.ones(1), [collections.Counter(b=object())])})


OPERATIONS = st.lists(
    st.tuples(st.sampled_from(["add", "add", "discard", "pop"]), st.integers(0, 40)), max_size=80
)


@given(OPERATIONS, OPERATIONS)
def test_set_keeps_its_order_through_later_changes(earlier, later):
    def apply_operations(items, operations):
        for name, number in operations:
            if name != "pop":
                getattr(items, name)(number * 8 if number % 3 else str(number))
            elif items:
                items.pop()
        return list(items)

    apply_operations(original := set(), earlier)
    restored = {"items": set(range(100))}
    restore_state(restored, save_state({"items": original}))
    assert list(restored["items"]) == list(original)
    assert apply_operations(restored["items"], later) == apply_operations(original, later)
