"""What native code keeps between steps is saved, or found."""

import sysconfig

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import require_precondition
from tests.sandbox.jobs import run_until_stopped

COUNTER_SOURCE = "int increment_counter(void) { static int count; return ++count; }"
COUNTER_SETUP = 'import ctypes\nlibrary = ctypes.CDLL("./counter.so")\n'


def build_counter_library(sandbox, source=COUNTER_SOURCE):
    (sandbox.current_directory / "counter.c").write_text(source)
    option = f"-I{sysconfig.get_path('include')}"
    command = sandbox.start_command(
        "gcc", "-shared", "-fPIC", option, "-o", "counter.so", "counter.c"
    )
    require_precondition(command.wait_for_exit() == 0, command.describe_result())


def test_k1_c_static_that_reaches_only_output(sandbox):
    build_counter_library(sandbox)
    sandbox.write_program(
        setup=COUNTER_SETUP + 'log = open(output_directory / f"rank_{comm.rank}.log", "w")',
        step="print(library.increment_counter(), file=log)",
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize("writes_netcdf", [True, False])
def test_k2_c_static_that_reaches_state(sandbox, writes_netcdf):
    build_counter_library(sandbox)
    sandbox.write_program(
        setup=COUNTER_SETUP + "import netCDF4",
        step=f"""
        if {writes_netcdf}:
            netCDF4.Dataset(output_directory / f"latest_{{comm.rank}}.nc", "w").close()
        state["u"] += library.increment_counter()
        """,
    )
    assert_survives_reclaim(sandbox)


def test_k10_changed_environment_variable_that_native_code_reads(sandbox):
    source = '#include <stdlib.h>\nint get_rate(void) { return atoi(getenv("MODEL_RATE")); }'
    build_counter_library(sandbox, source)
    sandbox.write_program(setup=COUNTER_SETUP, step='state["u"] += library.get_rate() * step')
    sandbox.environment["MODEL_RATE"] = "1"
    run_until_stopped(sandbox)
    sandbox.environment["MODEL_RATE"] = "2"
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "MODEL_RATE has another value" in launcher.stderr_path.read_text()


def test_python_objects_that_extension_module_holds_survive_reclaim(sandbox):
    """The module keeps two slices as Cython does, and exchanges them at each call."""
    source = """
        #include <Python.h>
        static struct { PyObject *view; double *data; } slices[2], swapped;
        static PyObject *previous = Py_None;
        static PyObject *start(PyObject *self, PyObject *arguments) {
            PyArg_ParseTuple(arguments, "OnOn", &slices[0].view, &slices[0].data,
                             &slices[1].view, &slices[1].data);
            Py_INCREF(arguments);
            Py_INCREF(previous);
            Py_RETURN_NONE;
        }
        static PyObject *exchange(PyObject *self, PyObject *value) {
            PyObject *result = previous;
            previous = Py_NewRef(value);
            swapped = slices[0], slices[0] = slices[1], slices[1] = swapped;
            swapped.view = NULL, swapped.data = NULL;
            return Py_BuildValue("Nd", result, *slices[0].data = 2 + *slices[1].data);
        }
        static PyMethodDef methods[] = {
            {"start", start, METH_VARARGS}, {"exchange", exchange, METH_O}, {NULL}};
        static PyModuleDef module = {PyModuleDef_HEAD_INIT, "counter", NULL, -1, methods};
        PyMODINIT_FUNC PyInit_counter(void) { return PyModule_Create(&module); }
        """
    build_counter_library(sandbox, source)
    sandbox.write_program(
        setup="""
        import counter

        def create_slice():
            view = type("memoryview", (), {"__module__": "numpy"})()
            view.base = np.zeros(1)
            return view, view.base.ctypes.data

        counter.start(*create_slice(), *create_slice())
        results = []
        """,
        step="results.append(counter.exchange([step]))",
        end='(output_directory / f"results_{comm.rank}.txt").write_text(repr(results))',
    )
    assert_survives_reclaim(sandbox)


def test_text_in_reused_block_is_not_taken_for_pointer(sandbox):
    """The text replaces only the first byte of the address that the block held before."""
    source = """
    #include <stdlib.h>
    static char *text;
    static int target;
    void set_text(int character) {
        void **block = malloc(64);
        block[4] = &target;
        free(block);
        text = malloc(64);
        text[32] = character;
    }
    long get_word(void) { return ((long *)text)[4]; }
    """
    build_counter_library(sandbox, source)
    step = "library.set_text(65); assert library.get_word() == 65"
    sandbox.write_program(setup=COUNTER_SETUP, step=step, step_count=3)
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
