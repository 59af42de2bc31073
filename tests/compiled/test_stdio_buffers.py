"""Unflushed C++ streams are found in another process's memory."""

import os
import platform
import shutil
import subprocess

import pytest

from tideover.rank.compiled.stdio_buffers import find_unflushed_file

SOURCE = r"""
#include <cstdio>
#include <fstream>
std::ofstream in_data("data");
int main() {
    std::ofstream on_stack("stack"), &on_heap = *new std::ofstream("heap");
    std::fopen("unused", "w");
    for (std::ofstream *stream : {&in_data, &on_stack, &on_heap}) {
        for (int is_flushed : {0, 1}) {
            *stream << "record\n";
            if (is_flushed) stream->flush();
            std::puts("waiting");
            std::fflush(stdout);
            std::getchar();
        }
    }
}
"""


@pytest.mark.skipif(
    not shutil.which("g++") or platform.machine() != "x86_64", reason="needs g++ on x86-64"
)
def test_unflushed_ofstream_is_found(tmp_path):
    (tmp_path / "main.cpp").write_text(SOURCE)
    subprocess.run(["g++", "main.cpp", "-o", "main"], cwd=tmp_path, check=True)
    paths = []

    with subprocess.Popen(
        ["./main"], cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as process:
        for _ in process.stdout:
            paths.append(find_unflushed_file(process.pid, tmp_path))
            process.stdin.write(b"\n")

    assert paths == ["data", None, "stack", None, "heap", None]


def test_process_that_dies_while_it_is_examined_has_no_unflushed_file(tmp_path, monkeypatch):
    process, read = (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE),
        os.pread,
    )
    process.stdin.write(b"started")
    process.stdin.flush()
    process.stdout.read(1)

    def kill_and_read(*arguments):
        process.kill()
        process.communicate()
        return read(*arguments)

    monkeypatch.setattr(os, "pread", kill_and_read)

    assert find_unflushed_file(process.pid, tmp_path) is None
    assert process.returncode is not None
