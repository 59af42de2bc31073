"""`--restart-from` with a native library that has been rebuilt with `-DCHANGED`."""

import subprocess

import pytest

from tests.archive.test_changed_constants import run_extension

SETUP = """
import ctypes
library = ctypes.CDLL(f"./{FACTOR}/model.so")
library.initialize(FACTOR)
"""
SOURCE = """
#include <stdlib.h>
#ifdef CHANGED
int padding = 7;
#endif
int total = 1, other = 1, *pointer;
void initialize(int factor) {{ {initialize}; }}
int add_one(void) {{ {step}; }}
"""
SWAPPED_FIELDS = """
static struct {
#ifdef CHANGED
    int zero, count;
#else
    int count, zero;
#endif
} fields; return ++fields.count + 1
"""
# The statements of `initialize` and `add_one`, the compiler's options, and the expected error.
CASES = {
    "global": ("", "other += 2; return ++total", (), None),
    "function_static": ("", "static int count = 1; return ++count", (), None),
    "heap": ("pointer = calloc(9, 4)", "return ++*pointer + 1", (), None),
    "stripped": ("", "static int count = 1; return ++count", ("-s",), "static data of model.so"),
    "pointer": ("", "pointer = &total; return ++*pointer", (), "a pointer into model.so"),
    "allocation_size": ("pointer = calloc(factor, 64)", "return ++*pointer", (), "has allocated"),
    "swapped_fields": ("", SWAPPED_FIELDS, (), None),
}
IS_OPEN = pytest.mark.xfail(reason="TOOL-22", raises=AssertionError, strict=True)


@pytest.mark.parametrize(
    "name", [pytest.param(x, marks=IS_OPEN if x == "swapped_fields" else ()) for x in CASES]
)
def test_variables_continue_or_the_import_is_refused(sandbox, name):
    initialize, step, options, error = CASES[name]
    source = SOURCE.format(initialize=initialize, step=step)
    for factor, definition in ((1, "-DORIGINAL"), (2, "-DCHANGED")):
        (directory := sandbox.current_directory / str(factor)).mkdir()
        command = ["gcc", "-shared", "-fPIC", definition, *options, "-o", "model.so", "-xc", "-"]
        subprocess.run(command, input=source, text=True, cwd=directory, check=True)
    values = run_extension(sandbox, SETUP, "value = library.add_one()", error=error)
    assert error or values == [2, 3, 4, 5]
