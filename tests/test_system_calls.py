"""The source uses no function or constant that conda-forge's Python lacks."""

import os
import re
import select
import subprocess
from pathlib import Path

import pytest

import tideover
from tests.harness.builds import CONDA_PROGRAMS
from tideover.support.libc import create_memory_file, open_process_descriptor

# The contents of these modules depend on the glibc and kernel headers of Python's build.
MODULES = "os|signal|socket|fcntl|mmap|select|resource|time|errno"


def test_conda_python_has_every_name_that_the_source_uses():
    source = "".join(path.read_text() for path in Path(tideover.__file__).parent.rglob("*.py"))
    pairs = set(re.findall(rf"(?<![\w.])({MODULES})\.(\w+)", source))
    expected = [f"{module}.{name}" for module, name in pairs if hasattr(__import__(module), name)]
    assert "os.preadv" in expected
    program = "\n".join([f"import {MODULES.replace('|', ', ')}", *expected])
    subprocess.run([CONDA_PROGRAMS / "python", "-c", program], check=True)


def test_memory_file_is_not_inherited():
    with open(create_memory_file("test"), "w+b") as file:
        assert not os.get_inheritable(file.fileno())
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == "/memfd:test (deleted)"


def test_process_descriptor_becomes_readable_at_exit():
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
        open(open_process_descriptor(process.pid), "rb", buffering=0) as file,
    ):
        assert select.select([file], [], [], 0)[0] == []
        process.stdin.close()
        assert select.select([file], [], [])[0] == [file]
    with pytest.raises(ProcessLookupError):
        open_process_descriptor(process.pid)
