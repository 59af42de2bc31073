"""Objects that a step creates outside the state are exact after a reclaim, or stop the job."""

from textwrap import dedent

import numpy as np
import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim

PREAMBLE = """
import functools, operator, re, struct, tempfile, types
from concurrent.futures import ThreadPoolExecutor
model = types.SimpleNamespace(value=None, loaded=-1)
def create_unsavable():
    return operator.itemgetter(0)
"""
DIAGNOSTICS = """
class Diagnostics:
    def __init__(self):
        self.helper, self.total = {helper}, np.zeros(4)
    def record(self, u):
        np.add(self.total, u, out=self.total)
        return self.total
"""
RECORD = """
if step >= 30:
    if model.value is None:
        model.value = Diagnostics()
    np.save(output_directory / f"total_{comm.rank}.npy", model.value.record(state["u"]))
"""
MONTHLY_FILE = """
class MonthlyFile:
    def __init__(self, month):
        self.path, self.helper = output_directory / f"month_{{month}}_{{comm.rank}}", {helper}
    def append(self, u):
        with open(self.path, "ab") as file:
            file.write(u.tobytes())
history = None
"""
APPEND = """
global history
if step % 60 == 0:
    history = MonthlyFile(step // 60)
history.append(state["u"])
"""
USE_GETTER = 'if step >= 30: state["u"] += get_value(model)(state["u"]) % 5'
# Set-up and the step of each program.
EXACT = {
    "sums beside a pattern": (DIAGNOSTICS.format(helper='re.compile("u")'), RECORD),
    "sums beside a pool": (DIAGNOSTICS.format(helper="ThreadPoolExecutor(1)"), RECORD),
    "file beside a struct": (MONTHLY_FILE.format(helper='struct.Struct("d")'), APPEND),
    "open input in an object": (
        """
        class Reader:
            def __init__(self, month):
                self.file, self.scale = open("forcing.bin", "rb"), 1.0 + month
        reader = None
        """,
        """
        global reader
        if step // 60 != model.loaded:
            model.loaded = step // 60
            reader = Reader(model.loaded)
        state["u"] += reader.scale * np.frombuffer(reader.file.read(32))
        """,
    ),
    "getattr": (
        """
        def get_value(owner):
            if getattr(owner, "getter", None) is None:
                owner.getter = create_unsavable()
            return owner.getter
        """,
        USE_GETTER,
    ),
    "or": (
        """
        def get_value(owner):
            owner.value = owner.value or create_unsavable()
            return owner.value
        """,
        USE_GETTER,
    ),
    "try": (
        """
        def get_value(owner):
            try:
                return owner.getter
            except AttributeError:
                owner.getter = create_unsavable()
                return owner.getter
        """,
        USE_GETTER,
    ),
    "module": (
        "special = None",
        """
        global special
        if step >= 30:
            if special is None:
                import scipy.special as special
            state["u"] += special.erf(1 / state["u"])
        """,
    ),
    "previous figure": (
        "import matplotlib.pyplot as plt",
        """
        if step % 60 == 0:
            if model.value is not None:
                plt.close(model.value)
            model.value = plt.figure(figsize=(1, 1))
        """,
    ),
    "previous dataset": (
        "import netCDF4",
        """
        if step % 60 == 0:
            if model.value is not None and model.value.isopen():
                model.value.close()
            path = output_directory / f"{step}_{comm.rank}.nc"
            with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as model.value:
                model.value.step = step
        """,
    ),
    "previous directory": (
        "",
        """
        if step % 60 == 0:
            if model.value is not None:
                model.value.cleanup()
            model.value = tempfile.TemporaryDirectory()
        """,
    ),
    "previous pool": (
        "",
        """
        if step % 60 == 0:
            if model.value is not None:
                model.value.shutdown()
            model.value = ThreadPoolExecutor(1)
        state["u"] += model.value.submit(np.sqrt, state["u"]).result()
        """,
    ),
    "isinstance": (
        "",
        """
        if step == 30:
            model.value = create_unsavable()
        if step > 150:
            state["u"] += isinstance(model.value, operator.itemgetter)
        """,
    ),
    "persistent requests": (
        "sent, received, requests = np.zeros(4), np.zeros(4), []",
        """
        if step >= 30:
            if not requests:
                peer = 1 - comm.rank
                requests.extend([comm.Send_init(sent, peer), comm.Recv_init(received, peer)])
            sent[:] = state["u"]
            MPI.Prequest.Startall(requests)
            MPI.Request.Waitall(requests)
            state["u"] += received / 64
        """,
    ),
}
EXACT_OR_STOPPED = {
    "sums beside an unsavable value": (DIAGNOSTICS.format(helper="create_unsavable()"), RECORD),
    "file beside an unsavable value": (MONTHLY_FILE.format(helper="create_unsavable()"), APPEND),
    "library object with a position": (
        "import scipy.stats",
        """
        if step >= 30:
            if model.value is None:
                model.value = scipy.stats.norm()
                model.value.random_state = np.random.default_rng(1)
            np.save(output_directory / f"noise_{comm.rank}.npy", model.value.rvs(4))
        """,
    ),
    "key that another block tests through a flag": (
        "",
        """
        is_new_month = step // 60 != model.loaded
        if is_new_month:
            with open(output_directory / f"months_{comm.rank}", "a") as file:
                file.write("month")
        if is_new_month:
            model.loaded, model.value = step // 60, create_unsavable()
        state["u"] += model.value(state["u"]) % 5
        """,
    ),
}


def write_program(sandbox, setup, step):
    np.arange(1000.0).tofile(sandbox.current_directory / "forcing.bin")
    sandbox.write_program(setup=PREAMBLE + dedent(setup), step=step)


@pytest.mark.parametrize("name", EXACT)
def test_created_object_survives_a_reclaim(sandbox, name):
    write_program(sandbox, *EXACT[name])
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.parametrize("name", EXACT_OR_STOPPED)
def test_created_object_is_exact_or_named(sandbox, name):
    write_program(sandbox, *EXACT_OR_STOPPED[name])
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern=r"model\.value|history")
