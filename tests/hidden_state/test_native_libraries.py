"""What wheels, libraries with threads and numba keep between steps is saved, or stops the job."""

import sysconfig

import pytest

from tests.sandbox.fault_runs import (
    DELAY_SETUP,
    assert_finishes_without_faults,
    assert_survives_node_loss,
    assert_survives_reclaim,
)
from tests.sandbox.jobs import require_success

WRITE_RESULT = '(output_directory / f"result_{comm.rank}").write_text(str(%s))'
CALLER_DEFINITION = "get_rate = %s(lambda: rate)\nadd_rate = numba.njit(lambda u: u + get_rate())"
THREADED_SOURCES = {
    "joined_in_the_call": """
        #include <thread>
        static long sums[2];
        extern "C" int add_value(int value) {
            std::thread worker([=] { sums[1] += 2 * value; });
            sums[0] += value;
            worker.join();
            return sums[0] + sums[1];
        }
        """,
    "joined_in_the_next_call": """
        #include <thread>
        static long sum;
        static std::thread worker;
        extern "C" int add_value(int value) {
            if (worker.joinable()) worker.join();
            int result = sum;
            if (value) worker = std::thread([=] {
                for (volatile int index = 0; index < 10000000; index++) {}
                sum += value;
            });
            return result;
        }
        """,
    "pool": """
        #include <pthread.h>
        #include <semaphore.h>
        static long sum, task;
        static sem_t started, finished;
        static pthread_t worker;
        static void *add_tasks(void *) {
            for (;; sem_post(&finished)) {
                while (sem_wait(&started)) {}
                sum += task;
            }
        }
        extern "C" int add_value(int value) {
            if (!worker) pthread_create(&worker, 0, add_tasks, 0);
            task = value;
            sem_post(&started);
            while (sem_wait(&finished)) {}
            return sum;
        }
        """,
}
WHEEL_SOURCE = """
    #include <Python.h>
    static long count;
    static PyObject *count_call(PyObject *, PyObject *) { return PyLong_FromLong(++count); }
    static PyMethodDef functions[] = {{"count_call", count_call, METH_NOARGS}, {}};
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "physics", 0, -1, functions};
    #ifndef FUNCTIONS
    struct Counter { PyObject_HEAD long count; };
    #define COUNT ((Counter *)self)->count
    static PyObject *increment(PyObject *self, PyObject *) { return PyLong_FromLong(++COUNT); }
    static PyObject *get_state(PyObject *self, PyObject *) { return Py_BuildValue("(l)", COUNT); }
    static PyObject *set_state(PyObject *self, PyObject *state) {
        PyArg_ParseTuple(state, "l", &COUNT);
        Py_RETURN_NONE;
    }
    static int get_buffer(PyObject *self, Py_buffer *view, int flags) {
        return PyBuffer_FillInfo(view, self, &COUNT, sizeof(long), 0, flags);
    }
    static int set_item(PyObject *self, PyObject *, PyObject *value) {
        return COUNT = PyLong_AsLong(value), 0;
    }
    static PyMethodDef methods[] = {
        {"count_call", increment, METH_NOARGS},
    #ifdef SCRATCH
        {"__getstate__", get_state, METH_NOARGS},
    #elif STATE
        {"__getstate__", get_state, METH_NOARGS}, {"__setstate__", set_state, METH_O},
    #endif
        {}};
    static PyType_Slot slots[] = {
        {Py_tp_methods, methods}, {Py_tp_new, (void *)PyType_GenericNew},
        {Py_mp_ass_subscript, (void *)set_item},
    #ifdef BUFFER
        {Py_bf_getbuffer, (void *)get_buffer},
    #endif
        {}};
    static PyType_Spec specification = {"physics.Counter", sizeof(Counter), 0, 0, slots};
    #endif
    PyMODINIT_FUNC PyInit_physics() {
        PyObject *result = PyModule_Create(&module);
    #ifndef FUNCTIONS
        PyModule_AddObject(result, "Counter", PyType_FromSpec(&specification));
    #endif
        return result;
    }
    """


def build_library(sandbox, source, path, *options):
    (sandbox.current_directory / "library.cpp").write_text(source)
    options += ("-shared", "-fPIC", "-pthread", f"-I{sysconfig.get_path('include')}")
    compiler = sandbox.start_command("g++", *options, "-o", path, "library.cpp")
    require_success(compiler, "the library is built")


@pytest.mark.parametrize(
    "name",
    [
        "joined_in_the_call",
        "joined_in_the_next_call",
        pytest.param("pool", marks=pytest.mark.xfail(reason="K1: a pool of threads", strict=True)),
    ],
)
def test_library_with_threads_survives_reclaim(sandbox, name):
    build_library(sandbox, THREADED_SOURCES[name], "sums.so")
    sandbox.write_program(
        setup='import ctypes\nlibrary = ctypes.CDLL("./sums.so")',
        step="library.add_value(step)",
        end=WRITE_RESULT % "library.add_value(0)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.parametrize(
    "table", ["long *tiles[101]", "std::map<int, long *> tiles"], ids=["array", "tree"]
)
def test_blocks_that_threads_allocate_in_another_order_survive_reclaim(sandbox, table):
    source = """
        #include <thread>
        #include <map>
        #include <time.h>
        static TABLE;
        static int count;
        extern "C" int add_value(int index, int value) {
            timespec now;
            clock_gettime(CLOCK_REALTIME, &now);
            for (int next = now.tv_nsec % 101; count < 101; count++, next = (next + 1) % 101)
                std::thread([=] { tiles[next] = new long[9](); }).join();
            return *tiles[index] += value;
        }
        """
    build_library(sandbox, source, "sums.so", f"-DTABLE={table}")
    sandbox.write_program(
        setup='import ctypes\nlibrary = ctypes.CDLL("./sums.so")',
        step="library.add_value(step % 101, step)",
        end=WRITE_RESULT % "[library.add_value(index, 0) for index in range(101)]",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.parametrize(
    "variant",
    [
        "FUNCTIONS",
        "STATE",
        "BUFFER",
        pytest.param("OPAQUE", marks=pytest.mark.xfail(reason="K1: an opaque object", strict=True)),
        pytest.param("STATIC", marks=pytest.mark.xfail(reason="K1: it has a class", strict=True)),
    ],
)
def test_memory_of_wheel_survives_reclaim(sandbox, variant):
    (directory := sandbox.root / "site-packages").mkdir()
    build_library(sandbox, WHEEL_SOURCE, directory / "physics.so", f"-D{variant}")
    sandbox.environment["PYTHONPATH"] = str(directory)
    sandbox.write_program(
        setup="import physics\ncounter = physics"
        + ".Counter()" * (variant not in ("FUNCTIONS", "STATIC")),
        step="counter.count_call()",
        end=WRITE_RESULT % "counter.count_call()",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_object_of_wheel_that_steps_overwrite_does_not_stop_job(sandbox):
    (directory := sandbox.root / "site-packages").mkdir()
    build_library(sandbox, WHEEL_SOURCE, directory / "physics.so", "-DSCRATCH")
    sandbox.environment["PYTHONPATH"] = str(directory)
    sandbox.write_program(
        setup="import physics\ncounter = physics.Counter()",
        step='counter[0] = step\nstate["u"] += counter.count_call()',
        step_count=20,
    )
    assert_finishes_without_faults(sandbox)


def test_object_of_wheel_that_cannot_be_restored_stops_job_with_its_name(sandbox):
    sandbox.write_program(
        setup="import xxhash\nchecksum = xxhash.xxh64()",
        step='checksum.update(state["u"])',
        end=WRITE_RESULT % "checksum.hexdigest()",
    )
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "steps change `checksum`" in launcher.stderr_path.read_text()


@pytest.mark.parametrize("assert_survives", [assert_survives_reclaim, assert_survives_node_loss])
def test_globals_that_numba_has_compiled_survive_fault(sandbox, assert_survives):
    sandbox.write_program(
        setup=DELAY_SETUP
        + "import numba\nrate, weights = 0, np.zeros(2)\n"
        + "get_late = numba.njit(lambda: rate + weights[1])\nget_early = numba.njit(lambda: rate)",
        step="""
        global rate
        delay_rank_one(step)
        rate = weights[1] = step
        if step == 50:
            get_early.recompile()
        state["u"] += get_early() + (get_late() if step in (30, 199) else 0)
        """,
    )
    assert_survives(sandbox)


@pytest.mark.parametrize(
    "definition",
    [
        pytest.param("add_rate = numba.vectorize(lambda value: value + rate)", id="vectorize"),
        pytest.param(
            "apply, copy = numba.njit(lambda f, u: f(u) + rate), numba.njit(lambda u: u)\n"
            "add_rate = lambda u: apply(copy, u)",
            id="function_argument",
        ),
        pytest.param(CALLER_DEFINITION % 'numba.njit(inline="always")', id="inlined"),
        pytest.param(CALLER_DEFINITION % "numba.extending.register_jitable", id="registered"),
        pytest.param(
            "@numba.experimental.jitclass([])\nclass Source:\n    def __init__(self): pass\n"
            "    def add_rate(self, u): return u + rate\nadd_rate = Source().add_rate",
            marks=pytest.mark.xfail(reason="K1: a method is compiled elsewhere", strict=True),
            id="method",
        ),
    ],
)
def test_global_of_other_compiled_function_survives_reclaim(sandbox, definition):
    sandbox.write_program(
        setup=f"import numba\nrate = 0\n{definition}",
        step='global rate\nrate = step\nif step in (30, 199): state["u"] = add_rate(state["u"])',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.xfail(reason="HID-71: other threads' threadprivate data is not saved", strict=True)
def test_threadprivate_sum_survives_reclaim(sandbox):
    source = """
        static thread_local long sum;
        extern "C" int add_value(int value) {
            long total = 0;
            #pragma omp parallel num_threads(2) reduction(+: total)
            total += sum += value;
            return total;
        }
        """
    build_library(sandbox, source, "sums.so", "-fopenmp")
    sandbox.environment["OMP_WAIT_POLICY"] = "passive"
    sandbox.write_program(
        setup='import ctypes\nlibrary = ctypes.CDLL("./sums.so")',
        step="library.add_value(step)",
        end=WRITE_RESULT % "library.add_value(0)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


@pytest.mark.xfail(reason="K1: numba compiles the callee only once", strict=True)
def test_registered_function_with_two_callers_survives_reclaim(sandbox):
    definition = CALLER_DEFINITION % "numba.extending.register_jitable"
    sandbox.write_program(
        setup=f"import numba\nrate = 0\n{definition}\nread_rate = numba.njit(lambda: get_rate())",
        step="global rate\nrate = step\nstep == 30 and read_rate()",
        end=WRITE_RESULT % "add_rate(0)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
