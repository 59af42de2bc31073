"""The walk over the program's variables names what steps change, and labels objects."""

import collections
import functools
import hashlib
import io
import itertools
import logging
import random
import re
import sys
import textwrap
import types
import warnings
import weakref

import numba
import numpy as np
import pandas as pd
import pytest

from tideover.job import variables
from tideover.job.variables import Variables
from tideover.state.codec import encode_state, restore_state
from tideover.state.memory import get_address_range

GZIP = "import gzip; data = io.BytesIO(gzip.compress(b'1\\n2\\n3'))"
TABLE = """table = pd.DataFrame(dict(
    date=pd.to_datetime(["2020", "2021"]),
    count=pd.array([1, 2]),
    kind=pd.Categorical(["x", "y"]),
    name=["x", "y"],
))"""
TYPED = """from numba.typed import Dict, List
values, fields, empty = List([1.0]), Dict(), (List(), Dict())
fields["u"] = np.zeros(2)"""
LIBRARIES = [collections, functools, hashlib, io, itertools, logging, random, re, numba, weakref]


@pytest.fixture
def load_program(monkeypatch):
    """Return a function that runs set-up in a new module, the only one of the program."""
    monkeypatch.setattr(variables, "is_program_module", lambda name: name == "model")

    def run_setup(source):
        module = types.ModuleType("model")
        monkeypatch.setitem(sys.modules, "model", module)
        vars(module).update({item.__name__: item for item in LIBRARIES}, np=np, pd=pd, state={})
        exec(textwrap.dedent(source), vars(module))
        return module, Variables(module.state, {})

    return run_setup


@pytest.mark.parametrize(
    ("setup", "step", "name"),
    [
        ("total = 0.0", "total = -0.0", "model.total"),
        ("", "created = 1", "model.created"),
        ("removed = 1", "del removed", "model.removed"),
        ("work = np.zeros(9)", "work[8] = 1", "model.work"),
        ("work = np.zeros(9); state['inner'] = work[1:-1]", "work[0] = 1", "model.work"),
        ("rows = {'a': [[]]}", "rows['a'][0].append(1)", "model.rows['a'][0]"),
        ("rows = [0.5] * 5000", "rows[4000] = 1.5", "model.rows"),
        ("rng = np.random.default_rng(1)", "rng.random()", "model.rng.bit_generator"),
        ("rng = random.Random(1)", "rng.random()", "model.rng"),
        ("items = iter([1, 2, 3])", "next(items)", "model.items"),
        ("items = itertools.count()", "next(items)", "model.items"),
        ("items = (x for x in 'abc'); next(items)", "next(items)", "model.items"),
        ("hasher = hashlib.sha256()", "hasher.update(b'1')", "model.hasher"),
        ("text = io.StringIO()", "text.write('1')", "model.text"),
        ("table = pd.DataFrame({'a': [1.0]})", "table.loc[0, 'a'] = 2", "model.table"),
        ("text = io.StringIO('1\\n2')", "next(text)", "model.text"),
        ("import csv; rows = csv.reader(['1', '2'])", "next(rows)", "model.rows.stream"),
        ("items = itertools.cycle('ab'); [*zip('abc', items)]", "next(items)", "model.items"),
        (f"{GZIP}; text = gzip.open(data, 'rt'); next(text)", "text.readline()", "model.text"),
        (f"{GZIP}; text = gzip.open(io.BytesIO(), 'wt')", "text.write('1')", "model.text"),
        ("import zlib; packer = zlib.compressobj()", "packer.compress(b'1')", "model.packer"),
        ("import ctypes; values = (ctypes.c_int * 2)()", "values[1] = 1", "model.values"),
        ("import mmap; memory = mmap.mmap(-1, 9)", "memory[8] = 1", "model.memory"),
        ("items = np.zeros(3).flat", "next(items)", "model.items"),
        (
            "rows = pd.read_csv(io.StringIO('a' + 9 * (chr(10) + '1')), chunksize=2)",
            "next(rows)",
            "model.rows",
        ),
        (TYPED, "values.append(2.0)", "model.values"),
        (TYPED, "fields['u'][0] = 1", "model.fields"),
        (TABLE, "table.index += 1", "model.table"),
        (TABLE, "table.columns = list('wxyz')", "model.table"),
        (TABLE, "table.loc[0, 'date'] += pd.Timedelta('1D')", "model.table"),
        (TABLE, "table.loc[0, 'count'] = None", "model.table"),
        (TABLE, "table.loc[0, 'kind'] = 'y'", "model.table"),
        (TABLE, "table.loc[0, 'name'] = 'y'", "model.table"),
        ("class A: count = 0", "A.count += 1", "model.A"),
        ("class A: __slots__ = ['x']\na = A()", "a.x = 1", "model.a"),
        ("def f(seen=[]): seen.append(1)", "f()", "model.f.__defaults__[0]"),
        ("f = functools.cache(lambda x: [x])", "f(1)", "model.f"),
        ("f = (lambda seen: lambda: seen.add(1))(set())", "f()", "seen"),
    ],
)
def test_change_is_named(load_program, setup, step, name):
    module, program = load_program(setup)
    assert program.find_changes([]).names == []
    exec(step, vars(module))
    assert name in program.find_changes([]).names


@pytest.mark.parametrize(
    ("setup", "step"),
    [
        ("state['u'] = u = np.zeros(9); halo = u[::8]", "u += 1"),
        ("state['u'] = first = np.zeros(9)", "state['u'] = first + 1"),
        ("state['rng'] = rng = np.random.default_rng()", "rng.random()"),
        ("draw = np.random.rand; other = random.random", "draw(); other()"),
        ("f = numba.njit(lambda x: x + 1)", "f(1)"),
        ("log = logging.getLogger('model')", "log.debug('text')"),
        ("table = pd.DataFrame({'a': [1.0]})", "table['a'].sum(); table.loc[0]"),
        (TABLE, "table.loc[0]; table.describe(); table.index.values; table.groupby('kind').size()"),
        (
            "times = pd.date_range('2000', periods=3)",
            "times.year; times.get_loc(times[1]); times.freq",
        ),
        (TYPED, "numba.njit(lambda items: items[0])(values); fields['u'].sum()"),
        ("import scipy.spatial; tree = scipy.spatial.cKDTree(np.eye(2))", "tree.query([0, 0])"),
        ("import scipy.interpolate as i; f = i.CubicSpline([0, 1], [0, 1])", "f(0.5)"),
        ("from numpy import sin, float32; kind = np.dtype('f4')", "sin(float32(1)); hash(kind)"),
        (
            "import mmap; memory = mmap.mmap(-1, 8); state['u'] = np.frombuffer(memory)",
            "memory[0] = 1",
        ),
        ("class A:\n  def __getattr__(self, name): 1 / 0\na = A()", "import json"),
    ],
)
def test_change_of_the_state_or_a_library_is_not_named(load_program, setup, step):
    module, program = load_program(setup)
    exec(step, vars(module))
    assert program.find_changes([]).names == []


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("datetime.datetime(2000, 1, 1)", "+ datetime.timedelta(1)"),
        ("decimal.Decimal(1)", "+ 1"),
        ("pathlib.Path('a')", "/ 'b'"),
        ("np.datetime64('2000-01-01')", "+ 1"),
        ("pd.Timestamp(0)", "+ pd.Timedelta(1)"),
        ("(datetime.date(2000, 1, 1),)", "[0] + datetime.timedelta(1),"),
    ],
)
def test_new_value_at_a_freed_address_is_named(load_program, value, change):
    module, program = load_program(f"import datetime, decimal, pathlib\nvalue = {value}")
    for _ in range(8):
        exec(f"value = value{change}", vars(module))
        assert program.find_changes([]).names


def test_replaced_file_is_closed_as_without_the_walk(load_program, tmp_path):
    setup = f"import csv\nwriter = csv.writer(open({str(tmp_path / 'rows')!r}, 'w'))"
    module, program = load_program(setup)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", ResourceWarning)
        exec("writer.writerow([1]); writer = None", vars(module))
    assert (tmp_path / "rows").read_text() == "1\n"
    assert program.find_changes([]).names == ["model.writer"]


def test_discarded_array_is_carried_over(load_program):
    module, program = load_program("work = np.zeros(9)")
    module.work[:] = 1
    changes = program.find_changes([get_address_range(module.work)])
    assert (changes.names, list(map(id, changes.scratch_arrays))) == ([], [id(module.work)])


def test_labels_keep_no_object_alive(load_program):
    module, program = load_program("state['u'] = np.zeros(9); reference = weakref.ref(state['u'])")
    module.state.clear()
    assert module.reference() is None
    assert program.find_changes([]).names == []


SWAPPING_PROGRAM = """
class Model:
    def __init__(self):
        self.old, self.new = np.zeros(3), np.ones(3)
    def state_dict(self):
        return {"old": self.old, "new": self.new}
    def load_state_dict(self, values):
        self.old[...], self.new[...] = values["old"], values["new"]

levels = [np.zeros(3), np.ones(3)]
state.update(u=levels[0], model=Model())
"""


def test_import_finds_the_objects_of_set_up(load_program):
    source, program = load_program(SWAPPING_PROGRAM)
    source.state["u"], model = source.levels[1], source.state["model"]
    source.state["u"] += 1
    model.old, model.new = model.new, model.old
    swapped_data = encode_state(source.state, program.get_labels()).pack()

    target, program = load_program(SWAPPING_PROGRAM)
    restore_state(target.state, swapped_data, program.collect_origins())
    model = target.state["model"]
    assert (model.old.tolist(), model.new.tolist()) == ([1, 1, 1], [0, 0, 0])
    assert target.state["u"] is target.levels[1] and target.levels[1].tolist() == [2, 2, 2]
