"""Processes of one rank that run statements under a real file monitor."""

import multiprocessing
import os
import sys
import threading
import traceback
import types

from tideover.checks import Check
from tideover.rank.files.monitor import run_monitor
from tideover.rank.files.offsets.open_inputs import OpenInputs
from tideover.rank.files.watch import FileWatch
from tideover.rank.messages import RankSpecification
from tideover.support.channel import create_socket_pair

PREAMBLE = """
import glob, os, shutil, subprocess, tempfile
from pathlib import Path
import netCDF4, numpy as np

def shell(command):
    subprocess.run(command, shell=True, check=True, stderr=subprocess.DEVNULL)

def read(name):
    return Path(name).read_bytes()

def write(name, mode="w"):
    with open(name, mode) as file:
        file.write("data")

def append_like_fortran(name):
    with open(os.open(name, os.O_RDWR | os.O_CREAT), "r+") as file:
        file.seek(0, os.SEEK_END)
        file.write("line")
"""
_processes = []


class RankProcess:
    """Runs `setup` and `first_step`. With `original`, it is a replacement. Each has its own node.

    Every method raises the monitor's error in the caller, which is not observed.
    """

    def __init__(
        self,
        setup="",
        first_step="",
        original=None,
        *,
        may_filter=True,
        is_strict=True,
        ignored_files=(),
        local_prefix=b"",
    ):
        self._module, self._local_prefix = types.ModuleType("__main__"), local_prefix
        self._namespace = vars(self._module)
        exec(PREAMBLE, self._namespace)
        monitor_end, rank_end = create_socket_pair()
        specification = RankSpecification(
            job_id="job",
            launch_id="launch",
            rank=0,
            rank_count=1,
            group_size=1,
            output_directory=os.path.abspath("output"),
            staging_directory=os.path.abspath("staging"),
            replay_bytes=None,
            replay_digest=None,
            ignored_checks=frozenset(() if is_strict else [Check.FILES]),
            ignored_files=ignored_files,
            is_setup_repeated=original is not None,
        )
        self._step = -1
        self._connection, child_end = multiprocessing.Pipe()
        arguments = (child_end, rank_end, specification)
        process = multiprocessing.get_context("fork").Process(target=self._serve, args=arguments)
        process.start()
        _processes.append((process, rank_end))  # The monitor runs until this is closed.
        child_end.close()
        threading.Thread(target=_run_monitor, args=(monitor_end,), daemon=True).start()
        log = original.bootstrap_record if original else b""
        self.bootstrap_record = self._call("_set_up", setup, first_step, log, may_filter)

    def run_steps(self, *statements):
        for statement in statements:
            self._call("_run_step", statement)

    def evaluate(self, expression):
        return self._call("_evaluate", expression)

    def save(self):
        return self._call("_save")

    def restore(self, piece):
        self._call("_restore", *piece)

    def return_and_run(self, statement):
        self._call("_return_and_run", statement)

    def _call(self, name, *arguments):
        self._connection.send((name, arguments))
        result = self._connection.recv()
        if isinstance(result, Exception):
            raise result
        return result

    def _serve(self, connection, registry, specification):
        self._files = FileWatch(registry, specification)
        self._inputs = OpenInputs(specification, [])
        sys.modules["__main__"] = self._module
        while True:
            name, arguments = connection.recv()
            try:
                try:
                    result = getattr(self, name)(*arguments)
                finally:
                    self._files.raise_violation()
            except Exception as error:
                error.add_note(traceback.format_exc())
                result = error
            connection.send(result)

    def _set_up(self, setup, first_step, log, may_filter):
        self._files.start(log, may_filter=may_filter, tracks_listings=True)
        self._files.lookups.start()
        exec(setup, self._namespace)
        self._files.check_open_files()
        self._files.allow_growth(self._inputs.start(None, None))
        self._files.select_local_files(self._local_prefix)
        self._run_step("")
        self._run_step(first_step)
        self._files.note_identifiers(None)
        record = self._files.finish_setup()
        self._inputs.finish_setup()
        self._save()
        self._is_waiting = bool(log)  # A replacement restores a piece first.
        if not log:
            self._files.start_steps()
        return record

    def _run_step(self, statement):
        exec(statement, self._namespace)
        self._files.end_step(self._step)
        self._step += 1

    def _evaluate(self, expression):
        return eval(expression, self._namespace)

    def _save(self):
        self._files.keep_files()
        return self._files.save(), self._step, self._inputs.save()

    def _restore(self, record, step, positions):
        self._files.restore(record, step)
        self._inputs.restore(positions)
        if self._is_waiting:
            self._is_waiting = False
            self._files.start_steps()
        self._step = step

    def _return_and_run(self, statement):
        self._files.finish_steps()
        exec(statement, self._namespace)
        self._files.keep_files()


def kill_processes():
    while _processes:
        process, rank_end = _processes.pop()
        process.kill()
        process.join()
        rank_end.close()


def _run_monitor(connection):
    with connection:
        run_monitor(connection, ["--forcing=../.named"])
