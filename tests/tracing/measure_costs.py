"""`python -m tests.tracing.measure_costs`: microseconds per call, natively and in a sandbox."""

import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.namespaces.harness import PROGRAM_DIRECTORY, SandboxDriver

SET_UP = """
import timeit
signal.signal(signal.SIGUSR1, lambda *_: None)
def measure(function):
    return min(timeit.repeat(function, number=200, repeat=15)) / 200 * 1e6
def run_thread():
    (thread := threading.Thread(target=int)).start()
    thread.join()
reader, writer = os.pipe()
file = os.memfd_create("file")
"""
FUNCTIONS = {
    "getppid": "os.getppid",
    "fstat": "lambda: os.fstat(0)",
    "getrusage": "lambda: resource.getrusage(0)",
    "signal": "lambda: signal.raise_signal(signal.SIGUSR1)",
    "file_write": "lambda: os.write(file, b'x')",
    "pipe_pair": "lambda: (os.write(writer, b'x'), os.read(reader, 1))",
    "thread": "run_thread",  # The last, since the process then keeps the second filter.
}
EXPRESSION = f"[measure(item) for item in ({', '.join(FUNCTIONS.values())})]"


def main():
    command = [sys.executable, "-S", PROGRAM_DIRECTORY / "expressions.py", SET_UP]
    output = subprocess.check_output(command, input=f"{EXPRESSION}\n".encode())
    rows = {"native": json.loads(output.splitlines()[1])}
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(SandboxDriver(Path(directory))) as driver,
    ):
        driver.enter().start_expressions(SET_UP)
        rows["launched"] = driver.evaluate(EXPRESSION)
        rows["threaded"] = driver.evaluate(EXPRESSION)
        driver.restore()
        rows["restored"] = driver.evaluate(EXPRESSION)
    print(" " * 8, *(f"{name:>10}" for name in FUNCTIONS))
    for name, values in rows.items():
        print(f"{name:8}", *(f"{value:10.2f}" for value in values))


if __name__ == "__main__":
    main()
