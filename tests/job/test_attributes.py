"""An import names the changed attributes that `state_dict()` omits, and no others."""

import collections
import copy
import datetime
import random
import types

import msgspec
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray

from tideover.job.attributes import Attributes, list_lost_attributes
from tideover.job.records import RankRecord
from tideover.state.codec import encode_state, restore_state

NAMES = {item.__name__: item for item in (collections, copy, datetime, random, scipy, types)}
NAMES.update(np=np, pd=pd, xarray=xarray)
# The initial value of the attribute `x`, and a step.
CHANGES = [
    ("0.0", "self.x += 0.5"),
    ("None", "self.x = np.float32(2)"),
    ("np.zeros((300, 700), order='F')", "self.x[299, 1] = 1"),
    ("np.zeros(9, np.longdouble)[::2]", "self.x += 1"),
    ("np.ma.zeros(3)", "self.x[1] = np.ma.masked"),
    ("[]", "self.x.append({'a': [1, (2, None)]})"),
    ("[0.5] * 5000", "self.x[4000] = 1.5"),
    ("{'a': 1, 'b': 2}", "del self.x['a']"),
    ("{1, 2}", "self.x ^= {2, ('a', 3)}"),
    ("collections.deque([1], 2)", "self.x.append(2)"),
    ("np.random.default_rng(1)", "self.x.random()"),
    ("random.Random(1)", "self.x.random()"),
    ("datetime.date(2000, 1, 1)", "self.x += datetime.timedelta(1)"),
    ("pd.Timestamp(2000, 1, 1)", "self.x += pd.Timedelta(days=1)"),
    ("types.SimpleNamespace(count=0)", "self.x.count += 1"),
    ("pd.DataFrame({'a': [1.0]})", "self.x['b'] = 2.0; self.x['c'] = 'text'"),
    ("pd.Series(['a'])", "self.x[0] = 'b'"),
    ("pd.Series(['a', 'b'], dtype='category')", "self.x[0] = 'b'"),
    ("xarray.DataArray([1.0], {'t': [3]})", "self.x = self.x + self.x.sel(t=3).item()"),
    ("scipy.sparse.csr_array(np.eye(2))", "self.x *= 2; self.x.sum_duplicates()"),
]


def import_model(setup, step, save, load, new_setup=None):
    """Return the lost names after one step. Each argument is code of a method of the model."""

    class Model:
        def __init__(self, source):
            exec(source, {**NAMES, "self": self})

        def state_dict(self):
            return {"key": eval(save, {**NAMES, "self": self})}

        def load_state_dict(self, values):
            exec(load, {**NAMES, "self": self, "value": values["key"]})

    source, target = {"model": Model(setup)}, {"model": Model(new_setup or setup)}
    attributes = Attributes(source)
    assert attributes.find_changes() == []
    exec(step, {**NAMES, "self": source["model"]})
    data = msgspec.msgpack.encode(RankRecord(changed_attributes=attributes.find_changes()))
    changes = msgspec.msgpack.decode(data, type=RankRecord).changed_attributes
    restore_state(target, encode_state(source).pack())
    return list_lost_attributes(target, changes)


@pytest.mark.parametrize(("initial", "step"), CHANGES)
def test_omitted_attribute_is_named(initial, step):
    names = import_model(f"self.x = {initial}", step, "None", "pass")
    assert names and all(name.startswith("state['model'].x") for name in names)


@pytest.mark.parametrize("save", ["self.x", "copy.deepcopy(self.x)"])
@pytest.mark.parametrize(("initial", "step"), CHANGES)
def test_saved_attribute_is_not_named(initial, step, save):
    assert import_model(f"self.x = {initial}", step, save, "self.x = value") == []


@pytest.mark.parametrize(
    ("initial", "step", "save", "load"),
    [
        ("0.0", "self.x += np.float64(1)", "float(self.x)", "self.x = value"),
        ("[]", "self.x += [0.5] * 2000", "np.array(self.x)", "self.x = list(value)"),
        ("np.zeros((2, 3)).T", "self.x[0] = 1", "self.x.tolist()", "self.x = np.array(value)"),
        ("np.zeros(1, 'T')", "self.x[0] = 'a' * 99", "list(self.x)", "self.x[:] = value"),
        ("set()", "self.x |= {8, 16, 0}", "sorted(self.x)", "self.x = set(value)"),
        ("1", "self.x = 3; self.y = 9", "self.x", "self.x = value; self.y = value**2"),
        (
            "np.random.default_rng()",
            "self.x.random()",
            "self.x.bit_generator.state",
            "self.x.bit_generator.state = value",
        ),
    ],
)
def test_converted_or_recomputed_attribute_is_not_named(initial, step, save, load):
    assert import_model(f"self.x = {initial}", step, save, load) == []


@pytest.mark.parametrize("step", ["self.y = 1", "self.y = self.x", "self.y = [self]"])
def test_created_attribute_is_named(step):
    assert import_model("self.x = [1]", step, "self.x", "self.x = value") == ["state['model'].y"]


def test_unchanged_resources_are_not_named(tmp_path):
    setup = f"""if True:
        import logging, threading
        self.x, self.module, self.lock, self.owner = 0, np, threading.Lock(), [self]
        self.log, self.logger = open({str(tmp_path / "log")!r}, "w"), logging.getLogger("model")
        self.method, self.table = self.state_dict, pd.DataFrame({{"a": [1.0]}}, ["row"])
    """
    step = "self.x += self.table.loc['row', 'a']; self.log.write('text'); self.log.close()"
    assert import_model(setup, step, "self.x", "self.x = value; self.log.close()") == []


def test_deleted_attribute_is_named():
    assert import_model("self.x = 1", "del self.x", "None", "pass") == ["state['model'].x"]


def test_new_program_may_change_a_constant_and_rename_an_attribute():
    setup = "self.x = {'rate': 1, 'count': 0}; self.old = 0"
    new_setup = "self.x = {'rate': 2, 'count': 0}; self.new = 0"
    step, load = "self.x['count'] = self.old = 1", "self.x['count'] = self.new = value"
    assert import_model(setup, step, "self.x['count']", load, new_setup) == []
