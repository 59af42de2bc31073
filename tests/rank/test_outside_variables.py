"""A rank's variables outside the state survive a restore, in the same and in a new process."""

import ast
import functools
import logging
import sys
import textwrap
import types

import numpy as np
import pytest

from tideover.rank.failures import DivergenceError
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside import variables as variables_module
from tideover.rank.outside.caches import StepCode
from tideover.rank.outside.variables import OutsideVariables
from tideover.rank.variables import is_installed
from tideover.state.codec import StateOrigins, encode_state, record_origins, restore_state
from tideover.state.late_entries import LateEntries

STEP_COUNT = 30
PREAMBLE = """\
import array, collections, datetime, enum, functools, io, itertools, operator, random, time, types
import numpy as np
state = {"u": np.arange(4.0)}
def summarize():
    return None
def create_unsavable(value):
    return functools.partial(operator.itemgetter(0), [value])
"""
# Each program changes `state["u"]` in `advance`, and may report more through `summarize`.
SAVED = {
    "global that first changes late": """
        count = 0
        def advance(state, step):
            global count
            count += step > 8
            state["u"] += count
        """,
    "global that a step creates": """
        def advance(state, step):
            global previous
            if step > 1:
                state["u"] += previous
            if step:
                previous = state["u"] % 7
        """,
    "closure, default argument and function attribute": """
        def create_step():
            total = 0
            def advance(state, step, seen={}):
                nonlocal total
                total += seen.setdefault(step % 4, step) + advance.count
                advance.count += 1
                state["u"] += total
            advance.count = 0
            return advance
        advance = create_step()
        """,
    "slots, class attribute and bound method": """
        class Model:
            __slots__ = ("level",)
            count = 0
            def advance(self, state, step):
                Model.count += 1
                self.level = getattr(self, "level", 0) / 2 + Model.count
                state["u"] += self.level
        advance = Model().advance
        """,
    "attribute that state_dict omits": """
        class Model:
            def __init__(self):
                self.v, self.tendency = np.ones(4), np.zeros(4)
            def state_dict(self):
                return {"v": self.v}
            def load_state_dict(self, values):
                self.v = values["v"].copy()
        state["model"] = Model()
        def advance(state, step):
            model = state["model"]
            model.v, model.tendency = model.v + model.tendency, np.sin(model.v)
            state["u"] += model.v
        """,
    "containers that load_state_dict assigns": """
        class Model:
            def __init__(self):
                self.values, self.parts = {"time": 0.0}, {"rows": [], "extra": 0}
            def state_dict(self):
                return {"values": self.values, "rows": self.parts["rows"]}
            def load_state_dict(self, saved):
                self.values, self.parts["rows"] = saved["values"], saved["rows"]
        state["model"] = model = Model()
        def advance(state, step):
            model.values["time"] += 0.5
            model.parts["rows"].append(step)
            model.parts["extra"] += step > 8
            state["u"] += model.values["time"] + sum(model.parts["rows"]) + model.parts["extra"]
        """,
    "names that only select what a step changes": """
        state.update(sums=[np.zeros(4), np.zeros(4)], rows=[[], []])
        total, series = state["sums"][0], state["rows"][0]
        def advance(state, step):
            global total, series
            total += step
            series.append(step)
            if step % 7 == 6:
                total = state["sums"][step % 2 - 1]
                series = state["rows"][step % 2 - 1]
            state["u"] += state["sums"][0] + sum(state["rows"][1])
        """,
    "objects that leave the state": """
        state["rows"] = rows = [1]
        state["generator"] = np.random.default_rng(1)
        parts = {"pair": (rows, 1), "generator": state["generator"]}
        def advance(state, step):
            rows.append(step)
            if step == 9:
                del state["rows"], state["generator"]
            state["u"] += sum(parts["pair"][0]) + parts["generator"].random()
        """,
    "methods of objects that leave the state": """
        state.update(generator=np.random.default_rng(1), rows=[1], kept=np.random.default_rng(2))
        draw, draw_kept = state["generator"].random, state["kept"].random
        parts = {"add": state["rows"].append, "count": state["rows"].count}
        def advance(state, step):
            parts["add"](step % 2)
            if step == 9:
                del state["rows"], state["generator"]
            state["u"] += draw() + draw_kept() + parts["count"](1)
        """,
    "generators of numbers": """
        first, second = np.random.default_rng(1), np.random.RandomState(2)
        draw = random.Random(3).random
        def advance(state, step):
            state["u"] += first.random() + second.normal() + draw() + first.spawn(1)[0].random()
        """,
    "generator function whose position repeats": """
        def generate_noise(source):
            while True:
                yield source.random()
        noise = generate_noise(np.random.default_rng(1))
        def advance(state, step):
            state["u"] += next(noise)
        """,
    "containers that only later code reads": """
        Row = collections.namedtuple("Row", "step date")
        Phase = enum.Enum("Phase", "EVEN ODD", module=__name__)
        rows, series, text = [], np.zeros(30), io.StringIO()
        groups, counts, seen = collections.defaultdict(list), collections.Counter(), set()
        window, samples = collections.deque(maxlen=3), array.array("d")
        def advance(state, step):
            rows.append((Row(step, datetime.date(2000, 1, step + 1)), Phase(1 + step % 2)))
            series[step] = step
            print(step, file=text)
            groups[step % 5].append(types.SimpleNamespace(u=state["u"].copy()))
            counts[step % 3] += 1
            seen.add(step * 37 % 64)
            window.append(step)
            samples.append(step)
        def summarize():
            return rows, series, text.getvalue(), groups, counts, seen, window, samples
        """,
    "tables": """
        import pandas, xarray
        table = pandas.DataFrame({"value": [0.0]})
        dataset = xarray.Dataset({"value": ("step", np.zeros(30))})
        def advance(state, step):
            table.loc[step] = [step / 2]
            dataset["value"][step] = step
        def summarize():
            return table.to_csv(), dataset["value"].values
        """,
    "aliases of the state's arrays": """
        u, edge, history = state["u"], None, []
        def advance(state, step):
            global u, edge
            u += 1
            if edge is not None:
                edge *= 1.5
            history[-1:] and history[-1].__iadd__(2)
            u = state["u"] = u % 11
            edge = u[1:3]
            history.append(u)
        def summarize():
            return history
        """,
    "rotating levels": """
        levels = [state["u"], np.zeros(4), np.zeros(4)]
        def advance(state, step):
            levels[2][:] = levels[0] / 2 + levels[1] / 3
            levels[:] = levels[2], levels[0], levels[1]
            state["u"] = levels[0]
        """,
    "cache whose key repeats": """
        loaded_month, forcing = -1, np.zeros(4)
        def advance(state, step):
            global loaded_month
            if step // 3 % 4 != loaded_month:
                loaded_month = step // 3 % 4
                forcing[:] = loaded_month
            state["u"] += forcing
        """,
    "cache of a value that cannot be saved": """
        loaded_month, forcing, count = -1, None, 0
        def load_forcing(month):
            global forcing
            forcing = create_unsavable(month)
        def advance(state, step):
            global loaded_month, count
            count += 1
            if step // 7 != loaded_month:
                loaded_month = step // 7
                load_forcing(loaded_month)
            state["u"] += forcing() + count
        """,
    "cache inside a library's object": """
        import ctypes
        library, loaded_month = ctypes.c_int(), -1
        def advance(state, step):
            global loaded_month
            if step // 7 != loaded_month:
                loaded_month = step // 7
                library.__init__(loaded_month)
            state["u"] += library.value
        """,
    "cache whose key has the name of an argument": """
        class Solver:
            dt = None
            def solve(self, dt):
                if dt != self.dt:
                    self.factors, self.dt = create_unsavable(dt), dt
                return self.factors()
        solver = Solver()
        def advance(state, step):
            state["u"] += solver.solve(step // 7)
        """,
    "cache whose key is tested and assigned elsewhere": """
        previous_month = forcing = None
        def is_new(month):
            return month != previous_month
        def advance(state, step):
            global previous_month, forcing
            month = step // 7
            must_load = is_new(month)
            if must_load:
                forcing = create_unsavable(month)
            previous_month = month
            state["u"] += forcing()
        """,
    "cache that catches up": """
        index, end_step, forcing = 0, 0, None
        def advance(state, step):
            global index, end_step, forcing
            while step >= end_step:
                index += 1
                end_step, forcing = 7 * index, create_unsavable(index)
            state["u"] += forcing()
        """,
    "scratch object of a periodic block": """
        frame = 0
        def advance(state, step):
            global figure, frame
            if step % 3 == 0:
                figure = create_unsavable(step)
                frame += 1
                state["u"] += figure() + frame
        """,
    "rows that wait for a library's call": """
        import ctypes
        library, rows = ctypes.c_int(), []
        def advance(state, step):
            rows.append(step)
            if len(rows) == 7:
                library.__init__(sum(rows))
                state["u"] += library.value
                rows.clear()
        """,
    "cache inside an extension module": """
        physics, loaded_month = types.ModuleType("physics"), -1
        exec("def load(value): global month; month = value", vars(physics))
        def advance(state, step):
            global loaded_month
            if step // 7 != loaded_month:
                status = physics.load(step // 7)
                loaded_month = step // 7
            state["u"] += physics.month
        """,
    "memoised functions": """
        kernels = {}
        def advance(state, step):
            if step // 4 not in kernels:
                kernels[step // 4] = create_unsavable(step // 4)
            state["u"] += kernels[step // 4]()
        """,
    "solver object of a library": """
        from scipy.integrate import RK45, ode
        solver = RK45(lambda t, y: np.array([y[1], -np.sin(y[0])]), 0, [1.0, 0.0], 1e9)
        legacy = ode(lambda t, y: -y).set_integrator("dopri5").set_initial_value([1.0], 0.0)
        def advance(state, step):
            solver.step()
            state["u"] += solver.y[0] + legacy.integrate(legacy.t + 0.1)[0]
        """,
    "generators inside a library's objects": """
        from scipy import stats
        sampler, noise = stats.qmc.Halton(4, seed=1), stats.gamma(2.0)
        noise.random_state = np.random.default_rng(2)
        def advance(state, step):
            if step > 5:
                state["u"] += sampler.random(1)[0] + noise.rvs(4)
        """,
    "settings and sparse structure": """
        import configparser, scipy.sparse
        settings, matrix = configparser.ConfigParser(), scipy.sparse.eye(4, format="csr")
        settings.read_string("[model]\\ndt = 1")
        def advance(state, step):
            if step == 7:
                settings["model"]["dt"] = "0.5"
                matrix.indices = matrix.indices[::-1].copy()
            state["u"] += settings.getfloat("model", "dt") * (matrix @ state["u"])
        """,
    "variable of a dataset that steps replace": """
        import xarray
        sums = xarray.Dataset({"total": ("x", np.zeros(4))}, {"x": np.arange(4)})
        def advance(state, step):
            if step > 1:
                sums["total"] = sums["total"] + step
        def summarize():
            return sums["total"].values
        """,
    "snapshots that wait to be written": """
        import xarray
        pending = []
        def advance(state, step):
            pending.append(xarray.DataArray(state["u"].copy()))
            if step % 7 == 6:
                state["u"] += sum(pending).values
                pending.clear()
        """,
    "objects of numba": """
        import numba
        @numba.experimental.jitclass([("count", numba.int64), ("sums", numba.float64[:])])
        class Mean:
            def __init__(self):
                self.count, self.sums = 0, np.zeros(4)
        mean, events = Mean(), numba.typed.List([0])
        def advance(state, step):
            mean.count += 1
            mean.sums[:] += step
            events.append(step)
        def summarize():
            return mean.count, mean.sums, list(events)
        """,
    "interpolators and a tree that some steps replace": """
        from scipy import interpolate, spatial
        def advance(state, step):
            global linear, spline, grid, tree
            if step % 7 == 0:
                x, y = np.arange(4.0), np.sin(state["u"])
                linear, spline = interpolate.interp1d(x, y), interpolate.CubicSpline(x, y)
                grid = interpolate.RegularGridInterpolator([x], y)
                tree = spatial.cKDTree(y[:, None])
            state["u"] += linear(0.5) + spline(1.5) + grid([2.5]) + tree.query([0.0])[0]
        """,
    "caches that are invalidated": """
        class Mesh:
            x, first, is_stale = 0, None, True
            def move(self):
                self.x, self.first, self.is_stale = self.x + 1, None, True
                del self.third, self.fourth
            def get_first(self):
                if self.first is not None:
                    return self.first
                self.first = create_unsavable(self.x)
                return self.first
            @functools.cached_property
            def third(self):
                return create_unsavable(self.x)
        mesh = Mesh()
        def advance(state, step):
            if step % 7 == 6:
                mesh.move()
            if mesh.is_stale:
                mesh.second, mesh.is_stale = create_unsavable(mesh.x), False
            if not hasattr(mesh, "fourth"):
                mesh.fourth = create_unsavable(mesh.x)
            state["u"] += [mesh.get_first()(), mesh.second(), mesh.third(), mesh.fourth()]
        """,
    "readers of a series of files": """
        import h5py, netCDF4
        for year in range(5):
            with netCDF4.Dataset(output / f"{year}.nc", "w") as dataset:
                dataset.createDimension("day", 7)
                dataset.createVariable("f", "f8", ("day",))[:] = np.arange(7) * year
        year, index = None, 0
        def advance(state, step):
            global year, index, forcing, copy
            if step // 7 != year:
                year, index = step // 7, 0
                forcing = netCDF4.Dataset(output / f"{year}.nc")["f"]
                copy = h5py.File(output / f"{year}.nc")
            state["u"] += forcing[index] + copy["f"][index]
            index += 1
        """,
    "monthly mean that goes to a library's object": """
        import ctypes
        library, month, total = ctypes.c_int(), 0, 0
        def advance(state, step):
            global month, total
            if step // 7 != month:
                library.__init__(total)
                state["u"] += library.value
                month, total = step // 7, 0
            total += step
        """,
    "log that a step opens": """
        log, part, paths = None, 0, []
        def advance(state, step):
            global log, part
            if step // 7 != part:
                part = step // 7
                paths.append(output / f"{part}.log")
                log = open(paths[-1], "a")
                state["u"] += 1
        def summarize():
            return [path.relative_to(output) for path in paths], log and log.name[-5:]
        """,
    "closures and partial functions that steps create": """
        def create_counter(total):
            def count(increment=2):
                nonlocal total
                total += increment
                return total
            return count, lambda: total
        def advance(state, step):
            global count, get_total, limit, trend, scale
            if step % 7 == 0:
                count, get_total = create_counter(state["u"][0])
                limit = functools.partial(np.minimum, state["u"].copy())
                trend, scale = np.poly1d(state["u"] % 3), np.vectorize(lambda x: x * step)
            state["u"] += (count() + get_total() + limit(5) + trend(0.5) + scale(1.0)) % 5
        """,
    "factors of an earlier state": """
        import scipy.sparse.linalg
        factors = None
        def advance(state, step):
            global factors
            if factors is None:
                matrix = scipy.sparse.diags_array(1 + state["u"]).tocsc()
                factors = scipy.sparse.linalg.splu(matrix)
            state["u"] += factors.solve(np.ones(4))
            if step % 7 == 6:
                factors = None
        """,
    "cache whose key returns to its first value": """
        loaded = forcing = None
        def advance(state, step):
            global loaded, forcing
            year, month = divmod(step // 5, 2)
            if month != loaded:
                forcing, loaded = create_unsavable(10 * year + month), month
            state["u"] += forcing() + loaded
        """,
    "cache in a dict, beside a sum": """
        cache = {"month": None, "forcing": None, "sum": 0}
        def advance(state, step):
            cache["sum"] += step
            if cache["month"] != np.int64(step // 5):
                cache["month"] = np.int64(step // 5)
                cache["forcing"] = create_unsavable(step // 5)
            state["u"] += cache["forcing"]() + cache["sum"]
        """,
    "sum beside an unsavable item that no later step reads": """
        diagnostics = {"heat": 0.0, "trend": None}
        def advance(state, step):
            diagnostics["heat"] += step
            if step % 3 == 0:
                diagnostics["trend"] = create_unsavable(step)
            state["u"] += diagnostics["heat"]
        """,
    "start of a period beside a library's call": """
        import cftime
        current = start = 0
        def advance(state, step):
            global current, start
            if step // 7 != current:
                date = cftime.num2date(step, "days since 2000-01-01", "360_day")
                current, start = step // 7, date.day
            state["u"] += start
        """,
    "tasks and locks that steps replace": """
        import concurrent.futures, subprocess, threading
        executor, rows = concurrent.futures.ThreadPoolExecutor(1), []
        def compute_slowly(step):
            time.sleep(0.01)
            return step
        def advance(state, step):
            global future, thread, child, lock
            if step:
                thread.join()
                with lock:
                    state["u"] += future.result() + child.wait() + sum(rows)
            future, lock = executor.submit(compute_slowly, step), threading.Lock()
            child = subprocess.Popen(["sh", "-c", f"exit {step}"])
            thread = threading.Thread(target=lambda: rows.append(compute_slowly(step)))
            thread.start()
            if step in (15, 21, 29):  # A rollback follows.
                thread.join()
        """,
    "objects of MPI": """
        from tideover.rank.mpi import api as MPI
        status = MPI.Status()
        def advance(state, step):
            global row_type, operation, request
            if step % 7 == 0:
                row_type = MPI.DOUBLE.Create_contiguous(step + 1).Commit()
                operation = (MPI.SUM, MPI.MAX)[step % 2]
                request = MPI.Request()
                status.Set_tag(step)
            state["u"] += row_type.size + operation(2, 3) + status.tag + bool(request)
        """,
    "objects, masks, records and sizes of arrays": """
        dates, series, track = np.empty(30, object), np.ma.zeros(30), np.zeros(4)
        table = np.zeros(30, "i8,f8").view(np.recarray).copy()
        def advance(state, step):
            dates[step] = datetime.date(2000, 1, step + 1)
            series[step] = np.ma.masked if step % 9 == 5 else step
            table[step] = step, 0.5
            if step == len(track):
                track.resize(2 * step, refcheck=False)
            track[step] = step
        def summarize():
            return dates, series.filled(-1), table, track
        """,
    "dataset that wraps the state, and its attributes": """
        import xarray
        snapshot = xarray.Dataset({"u": ("x", state["u"], {"count": 0})}, attrs={"steps": []})
        def advance(state, step):
            snapshot["u"].attrs["count"] += 1
            snapshot.attrs["steps"].append(step)
            state["u"] += snapshot["u"].values % 3 + snapshot["u"].attrs["count"]
        def summarize():
            return snapshot.attrs
        """,
    "variable that is read by a computed name": """
        import sys
        heat_sum = 0
        def advance(state, step):
            global heat_sum
            heat_sum += step
            state["u"] += getattr(sys.modules[__name__], "_".join(["heat", "sum"]))
        """,
    "queue, thread-local data and buffered log records": """
        import logging.handlers, queue, threading
        items, local = queue.Queue(), threading.local()
        handler, local.count = logging.handlers.BufferingHandler(7), 0
        def advance(state, step):
            items.put(step)
            local.count += 1
            handler.handle(logging.makeLogRecord({"msg": step}))
            state["u"] += local.count + sum(record.msg for record in handler.buffer)
            if step > 3:
                state["u"] += items.get()
        """,
    "array beyond the first 1,000 that enters the state": """
        profiles = [np.zeros(4) for _ in range(1500)]
        def advance(state, step):
            if step >= 5:
                state.setdefault("profile", profiles[-1])
                state["profile"] += 1
            state["u"] += profiles[-1]
        """,
    "members of sets": """
        class Station:
            def __init__(self, index):
                self.creation_time, self.index, self.total = time.monotonic(), index, np.zeros(1)
        groups = {Station(index) for index in range(9)}, frozenset(map(Station, range(9, 18)))
        def advance(state, step):
            for station in itertools.chain(*groups):
                station.total += station.index * step
        def summarize():
            return sorted((item.index, item.total[0]) for item in itertools.chain(*groups))
        """,
    "results of cached functions": """
        def create_cache(unit):
            @functools.lru_cache(maxsize=3, typed=True)
            def get_rows(first, second=1, *, third=0):
                return [unit]
            return get_rows
        get_rows = create_cache(1)
        @functools.cache
        def get_statistics(name):
            return types.SimpleNamespace(total=state["u"][0])
        @functools.cache
        def get_reader(index):
            return create_unsavable(index)
        def advance(state, step):
            for rows in (get_rows(step // 5 % 4, third=1.0), get_rows(1, 2), get_rows("name")):
                rows.append(step)
                state["u"] += len(rows)
            get_statistics(step // 10).total += step
            state["u"] += get_statistics(step // 10).total + get_reader(step // 7)()
        """,
    "objects behind wrappers": """
        class Counter:
            count = 0
            def __call__(self, value=0, calls=[]):
                calls.append(value)
                self.count += 1
                return self.count + len(calls)
        proxy, values = types.MappingProxyType({"rows": []}), {"sums": np.zeros(4)}.values()
        indices, weights = collections.defaultdict(Counter()), {(Counter(), 1): 2}
        @functools.singledispatch
        def dispatch(value):
            pass
        dispatch.register(int, Counter())
        def advance(state, step):
            proxy["rows"].append(indices[step] + dispatch(step) + next(iter(weights))[0]())
            next(iter(values))[:] += sum(proxy["rows"])
            state["u"] += next(iter(values))
        """,
    "arrays that are read-only between steps": """
        total, late = np.zeros(4), np.zeros(4)
        total.flags.writeable = late.flags.writeable = False
        def advance(state, step):
            total.flags.writeable = True
            total[:] += step
            total.flags.writeable = False
            if step == 8:
                late.flags.writeable = True
            if late.flags.writeable:
                late[:] += 1
            state["u"] += total + late
        """,
    "pandas objects that share memory with arrays": """
        import pandas
        totals = np.zeros((4, 2))
        series = pandas.Series(state["u"], name="u", copy=False)
        frame = pandas.DataFrame(totals, columns=["a", "b"], copy=False).set_axis(list("wxyz"))
        columns = pandas.DataFrame({"u": state["u"], "a": totals[:, 0]}, copy=False)
        def advance(state, step):
            totals[:, 0] += state["u"]
            if step == 8:
                frame["name"], frame["c"] = "station", frame["a"] * 2
                columns["a"] = columns["a"] + 1
            state["u"] += series.sum() % 7 + frame["a"].sum() % 5 + columns.to_numpy().sum() % 3
        def summarize():
            return series.to_csv(), frame.to_csv(), columns.to_csv()
        """,
    "constant frame with an unsavable column, whose array the program names": """
        import pandas
        table = pandas.DataFrame({"depth": np.arange(4.0), "band": pandas.interval_range(0, 4)})
        depth = table["depth"].to_numpy()
        def advance(state, step):
            state["u"] += depth
        """,
    "series on the state that a step creates": """
        import pandas
        series = None
        def advance(state, step):
            global series
            if step == 5:
                series = pandas.Series(state["u"], copy=False)
            state["u"] += 1 if series is None else series.sum() % 7
        """,
    "XML tree that steps extend": """
        from xml.etree import ElementTree
        tree = ElementTree.ElementTree(ElementTree.fromstring("<File><Collection/></File>"))
        def advance(state, step):
            ElementTree.SubElement(tree.getroot()[0], "DataSet", step=str(step)).text = "text"
            tree.getroot().set("last", str(step))
        def summarize():
            return ElementTree.tostring(tree.getroot())
        """,
    "SQLite database in memory": """
        import sqlite3
        database = sqlite3.connect(":memory:")
        database.execute("create table steps(step)")
        def advance(state, step):
            database.execute("insert into steps values (?)", (step,))
            if step % 5 == 0:
                database.commit()
            state["u"] += database.execute("select sum(step) from steps").fetchone()[0]
        """,
    "context variables": """
        import contextvars
        count, rows = contextvars.ContextVar("count", default=0), contextvars.ContextVar("rows")
        rows.set([])
        def advance(state, step):
            count.set(count.get() + 1)
            rows.get().append(step)
            state["u"] += count.get() + sum(rows.get())
        """,
    "array of strings of variable length": """
        names = np.array(["a", "b"], np.dtypes.StringDType())
        def advance(state, step):
            names[step % 2] += "c"
            state["u"] += len(names[0])
        """,
}
REFUSED = {
    "frames": "frames = (index for index in set(range(100)))\nexpression = 'next(frames)'",
    "counter": "counter = itertools.count(0, 0.5)\nexpression = 'next(counter)'",
    "values": "values = iter(set(range(100)))\nexpression = 'next(values)'",
    "pairs": "pairs = zip(set(range(100)), range(100))\nexpression = 'next(pairs)[0]'",
    "signs": "signs = itertools.cycle([1, -1])\nexpression = 'next(signs)'",
    "hasher": "import hashlib; hasher = hashlib.md5()\nexpression = 'hasher.update(bytes(1)) or 0'",
    "plots": "plots = []\nexpression = 'plots.append(create_unsavable(0)) or len(plots)'",
}


class Process:
    """The part of a rank's process that concerns its variables, after step 0."""

    def __init__(self, source, directory, monkeypatch):
        directory.mkdir()
        path = directory / "model.py"
        path.write_text(PREAMBLE + textwrap.dedent(source))
        self.module = types.ModuleType("model")
        vars(self.module).update(__file__=str(path), output=directory)
        self._monkeypatch = monkeypatch
        self._activate()
        exec(compile(path.read_text(), path, "exec"), vars(self.module))
        self.state, self.origins, self.step = self.module.state, StateOrigins(), 0
        record_origins(self.state, self.origins)
        self.run_until(1)
        record_origins(self.state, self.origins)
        LateEntries(self.module.advance, self.state, self.origins)
        self.variables = OutsideVariables(
            self.module.advance, self.state, self.origins, directory, print, is_strict=True
        )

    def run_until(self, step_count):
        self._activate()
        for step in range(self.step, step_count):
            self.module.advance(self.state, step)
            if step:
                self.variables.end_step(step)
        self.step = step_count
        if step_count > 1:
            self.variables.are_unchanged = False
        return repr((self.state["u"].tolist(), self.module.summarize()))

    def save(self):
        encoded = encode_state(self.state, self.origins)
        encoded.write_to(buffer := memoryview(bytearray(encoded.byte_count)))
        section = self.variables.save(encoded.arrays)
        section.write_to(variables := memoryview(bytearray(section.byte_count)))
        return self.step, buffer, variables

    def restore(self, checkpoint):
        self._activate()
        self.step, buffer, record = checkpoint
        load_state = functools.partial(restore_state, self.state, buffer, self.origins)
        load_state()
        self.variables.restore(record, load_state)

    def _activate(self):
        self._monkeypatch.setitem(sys.modules, "model", self.module)


@pytest.fixture
def start_process(tmp_path, monkeypatch):
    for module in ("search", "values"):
        target = f"tideover.rank.outside.{module}.is_own_module"
        monkeypatch.setattr(target, lambda name: name == "model")
    yield lambda source: Process(source, tmp_path / str(len(list(tmp_path.iterdir()))), monkeypatch)
    sys.settrace(None)  # A restored process may not have reached its caches.


@pytest.mark.parametrize("checkpoint_step", [1, 2, 12])
@pytest.mark.parametrize("name", SAVED)
def test_results_equal_those_of_an_uninterrupted_run(start_process, name, checkpoint_step):
    source = SAVED[name] + "__all__ = ['advance', 'summarize', 'state']"
    survivor = start_process(source)
    survivor.run_until(checkpoint_step)
    checkpoint = survivor.save()
    expected = survivor.run_until(STEP_COUNT)

    for process in (survivor, start_process(source)):
        if process is survivor and name == "readers of a series of files" and checkpoint_step < 7:
            with pytest.raises(RelaunchRequiredError):  # It has released the files of step 0.
                process.restore(checkpoint)
            continue
        process.restore(checkpoint)
        assert process.run_until(STEP_COUNT) == expected


@pytest.mark.parametrize("name", SAVED)
def test_replacement_saves_and_rolls_back_like_the_original(start_process, name):
    source = SAVED[name] + "__all__ = ['advance', 'summarize', 'state']"
    original = start_process(source)
    original.run_until(9)
    checkpoint = original.save()
    expected = original.run_until(STEP_COUNT)

    replacement = start_process(source)
    replacement.restore(checkpoint)
    replacement.run_until(15)
    checkpoint = replacement.save()
    for step_count in (16, 22):
        replacement.run_until(step_count)
        replacement.restore(checkpoint)
    assert replacement.run_until(STEP_COUNT) == expected


@pytest.mark.parametrize("name", REFUSED)
def test_unsavable_variable_is_named(start_process, name):
    setup, _, expression = REFUSED[name].partition("\nexpression = ")
    process = start_process(f"{setup}\ndef advance(state, step): state['u'] += {expression[1:-1]}")
    process.run_until(4)
    with pytest.raises(DivergenceError, match=f"steps change `model.{name}"):
        process.save()


@pytest.mark.parametrize("condition", ["step % 3 == 0", "step >= 3 * loaded"])
def test_value_that_a_replacement_could_not_compute_is_named(start_process, condition):
    process = start_process(
        f"""
        index = loaded = 0
        def advance(state, step):
            global index, loaded, forcing
            if {condition}:
                index += 1
                loaded, forcing = step // 3 + 1, create_unsavable(index)
            state["u"] += forcing()
        """
    )
    process.run_until(5)
    with pytest.raises(DivergenceError, match=r"`model\.forcing`, which is outside the state"):
        process.save()


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("if step % 1000 == 0: factors = create_factors()", "factors"),
        (
            "if state['dt'] != 1: state['dt'] = 1; factors = create_factors()",
            "factors",
        ),
        ("if step == 1000: state['u'] += next(signs)", "signs"),
    ],
)
def test_later_change_that_cannot_be_saved_is_refused_after_step_0(start_process, statement, name):
    process = start_process(
        f"""
        def create_factors():
            return operator.itemgetter(0)
        signs, factors, state['dt'] = itertools.cycle([1, -1]), create_factors(), 0
        def advance(state, step):
            global factors
            {statement}
            state["u"] += factors(state["u"])
        """
    )
    with pytest.raises(DivergenceError, match=f"{name}`, which"):
        process.save()


def test_counter_advances_in_a_replacement_and_relaunches_a_survivor(start_process):
    source = "frames = itertools.count()\ndef advance(state, step): state['u'] += next(frames)"
    survivor, replacement = start_process(source), start_process(source)
    survivor.run_until(5)
    checkpoint = survivor.save()
    replacement.restore(checkpoint)
    assert replacement.run_until(9) == survivor.run_until(9)
    with pytest.raises(RelaunchRequiredError):
        survivor.restore(checkpoint)


def test_logging_handlers_are_those_of_the_checkpoint(start_process, monkeypatch):
    source = """
        import logging
        log = logging.getLogger("model")
        def advance(state, step):
            if step == 3:
                log.addHandler(handler := logging.FileHandler(output / "late.log", "w"))
                handler.setFormatter(logging.Formatter("{levelname} {message}", style="{"))
                log.setLevel(logging.INFO)
            log.info(step)
        """
    logger = logging.getLogger("model")
    monkeypatch.setattr(logger, "handlers", [])
    survivor, replacement = start_process(source), start_process(source)
    first_checkpoint = survivor.save()
    survivor.run_until(5)
    second_checkpoint = survivor.save()
    survivor.restore(first_checkpoint)
    assert logger.handlers == []

    logger.setLevel(logging.NOTSET)
    replacement.restore(second_checkpoint)
    replacement.run_until(7)
    logger.handlers[0].close()
    logger.setLevel(logging.NOTSET)
    assert (replacement.module.output / "late.log").read_text() == "INFO 5\nINFO 6\n"


def test_only_the_blocks_that_reach_a_variable_are_analysed():
    source = """
        def load(model): model.forcing = 1
        def update(model):
            if model.month: load(model)
        def report(model):
            if model.is_verbose: model.count = 1
        """
    code = StepCode({"model.py": ast.parse(textwrap.dedent(source))}, None)
    assert [guard.tested for guard in code.list_guards("forcing")] == [{"model", "month"}]


def test_package_beside_its_metadata_is_a_library(tmp_path, monkeypatch):
    (tmp_path / "plots-1.0.dist-info").mkdir()
    for name in ("plots", "dynamics"):
        module = types.SimpleNamespace(__path__=[str(tmp_path / name)], __file__=f"{name}.py")
        monkeypatch.setitem(sys.modules, name, module)
    assert is_installed("plots")
    assert not is_installed("dynamics")


def test_variables_that_affect_no_result_are_left_alone(start_process):
    process = start_process(
        """
        import os
        executed_steps, spinner, last_time = [], itertools.cycle("|/"), 0
        def advance(state, step):
            global last_time
            if executed_steps == list(range(80)):
                os.kill(os.getpid(), 0)
            executed_steps.append(step)
            if time.time() > last_time:
                last_time = time.time()
                print(next(spinner))
        """
    )
    process.run_until(3)
    checkpoint = process.save()
    process.run_until(5)
    process.restore(checkpoint)
    assert process.module.executed_steps == [0, 1, 2, 3, 4]


def test_variable_that_is_only_printed_is_saved(start_process):
    source = """
        rows = []
        def advance(state, step):
            rows.append(step)
        print(rows)
        """
    original, replacement = start_process(source), start_process(source)
    original.run_until(3)
    replacement.restore(original.save())
    assert replacement.module.rows == [0, 1, 2]


def test_large_array_that_first_changed_after_the_checkpoint_needs_a_relaunch(
    start_process, monkeypatch
):
    monkeypatch.setattr(variables_module, "COPIED_BYTES", 0)
    process = start_process(
        "total = np.zeros(100_000)\ndef advance(state, step): total[77_777] += step > 5"
    )
    checkpoint = process.save()
    process.run_until(9)
    with pytest.raises(RelaunchRequiredError, match=r"`model\.total`"):
        process.restore(checkpoint)


def test_program_can_release_its_files_and_the_arrays_of_its_state(start_process):
    process = start_process(
        """
        import weakref
        u, file, references = state["u"], None, []
        def advance(state, step):
            global u, file
            u = state["u"] = u + 1
            file = open(output / str(step), "w") if file is None or file.name else None
            references.append((weakref.ref(u), weakref.ref(file)))
        """
    )
    process.run_until(2)
    process.save()
    assert all(reference() is None for reference in process.module.references[0])


def test_piece_of_the_first_release_leaves_the_variables_alone(start_process):
    process = start_process("sums = np.zeros(1)\ndef advance(state, step): sums[0] += 1")
    process.run_until(3)
    process.variables.restore(b"", pytest.fail)
    assert np.array_equal(process.module.sums, [3])


def test_sparse_change_of_a_large_array_stays_saved_in_a_replacement(start_process, monkeypatch):
    monkeypatch.setattr(variables_module, "COPIED_BYTES", 0)
    source = """
        counts = np.zeros(1_000_000)
        def advance(state, step):
            np.add.at(counts, 77_777, step)
        """
    original = start_process(source)
    original.run_until(4)
    checkpoint = original.save()
    for _ in range(2):
        replacement = start_process(source)
        replacement.restore(checkpoint)
        checkpoint = replacement.save()
    assert replacement.module.counts[77_777] == 6


def test_attribute_that_refers_to_the_state_is_not_reported(start_process, capsys):
    process = start_process(SAVED["containers that load_state_dict assigns"])
    process.run_until(2)
    process.restore(process.save())
    process.variables.rehearsal_count = 1
    process.save()
    message = capsys.readouterr().out
    assert ".parts`" in message
    assert ".values`" not in message


@pytest.mark.parametrize(
    "wrapper", ["lambda state, step: model.run(state, step)", "functools.partial(Model.run, model)"]
)
def test_unsavable_value_is_reported_if_step_function_is_lambda(start_process, wrapper):
    process = start_process(
        f"""
        class Model:
            def run(self, state, step):
                if step % 150 == 0:
                    self.factors = create_unsavable(step)
                state["u"] += self.factors()
        model = Model()
        advance = {wrapper}
        """
    )
    process.run_until(151)
    with pytest.raises(DivergenceError, match=r"model\.factors`"):
        process.save()


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        ("if step == 5: factors = create_unsavable(step)", "can hold a value of the type"),
        ("if factors is None: factors = create_unsavable(state['u'][0])", "got another value"),
    ],
)
def test_replacement_that_needs_an_unsaved_value_stops(start_process, statement, expected_text):
    source = f"""
        factors = None
        def advance(state, step):
            global factors
            state["u"] += 1
            if step in (5, 20):
                {statement}
                try:
                    state["u"] += factors()
                except Exception:
                    pass
        """
    process = start_process(source)
    for step_count in (10, 15):
        process.run_until(step_count)
        checkpoint, process = process.save(), start_process(source)
        process.restore(checkpoint)
    with pytest.raises(DivergenceError, match=rf"`model\.factors`.*{expected_text}"):
        process.run_until(STEP_COUNT)


def test_k4_more_than_50000_objects_outside_state(start_process):
    source = """
        particles = [[0] for _ in range(60_000)]
        def advance(state, step):
            particles[-1][0] += step
        """
    original = start_process(source)
    original.run_until(4)
    checkpoint, replacement = original.save(), start_process(source)
    replacement.restore(checkpoint)
    assert replacement.module.particles[-1] == [6]


def test_analysis_of_a_block_follows_a_bounded_number_of_calls():
    lines = ["def f0(model): model.forcing = 1"]
    lines += (f"def f{i + 1}(model):\n if model.month: f{i}(model)" for i in range(500))
    guards = StepCode({"model.py": ast.parse("\n".join(lines))}, None).list_guards("forcing")
    assert 0 < sum(len(guard.nodes) for guard in guards) < 500


def test_analysis_visits_called_function_once_for_all_blocks(monkeypatch):
    lines = ["def load(model):", *["    model.forcing = 1"] * 100, "def advance(model):"]
    lines += ["    if model.month: load(model)"] * 100
    code = StepCode({"model.py": ast.parse("\n".join(lines))}, None)
    guards, visited_nodes, iterate = code.list_guards("forcing"), [], ast.iter_child_nodes
    monkeypatch.setattr(ast, "iter_child_nodes", lambda x: visited_nodes.append(x) or iterate(x))
    assert [guard.assigned for guard in guards] == [{"forcing"}] * 100
    assert len(visited_nodes) < 5000
