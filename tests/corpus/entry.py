"""The entries of the corpus, and the source files that they become."""

import os
import re
import subprocess
import sysconfig
import tomllib
from pathlib import Path
from textwrap import indent

import msgspec

from tests.harness import builds
from tests.harness.commands import PYTHON

GATE_COUNT = 4
PYTHON_TEMPLATE = """\
import os, pathlib, sys, time, types
import gate
import numpy as np
import tideover
from mpi4py import MPI

whole_job = tideover.init()
comm, output_directory = MPI.COMM_WORLD.Split({index}), pathlib.Path("output").absolute()
job = types.SimpleNamespace(comm=comm, output_directory=output_directory)
job.create_array, job.discard = whole_job.create_array, whole_job.discard
tideover.init = lambda: job
state = dict(u=np.full(4, 1.0 + comm.rank))
gate_steps = {gate_steps}

def hold(step=None):
    while gate_steps and (step is None or gate_steps[0] <= step):
        gate_steps.pop(0)
        gate.pass_gate(MPI.COMM_WORLD)
        if step is None:
            return

{setup}

def advance(state, step):
    state["u"] += comm.allreduce(step % 7)
{step}

{loop}
np.save(output_directory / f"final_{{comm.rank}}.npy", state["u"])
{end}
hold(float("inf"))
"""
# All ranks of a job must agree on its steps. So 70 of them cover the entry's steps between two
# gates, and further ones are empty while a gate is closed. Each cut is then at a boundary.
BOUNDARY_LOOP = """\
bounds, position = [0, *(step + 1 for step in gate_steps), {step_count}], 0

def advance_job(state, _):
    global position
    segment, index = divmod(position, 70)
    if len(gate_steps) > 4 - segment:
        if not MPI.COMM_WORLD.bcast(MPI.COMM_WORLD.rank == 0 and gate.is_open(segment - 1)):
            return time.sleep(0.05)
        gate_steps.pop(0)
    first, count = bounds[segment], bounds[segment + 1] - bounds[segment]
    for step in range(first + count * index // 70, first + count * (index + 1) // 70):
        advance(state, step)
    position += 1
    if position % 70 == 0:
        MPI.COMM_WORLD.Barrier()

whole_job.run(advance_job, state, until=lambda _: position == 5 * 70)"""
# For the entries that call `hold`. Each cut is then within a step.
INNER_LOOP = """\
def advance_job(state, _):
    for step in range({step_count}):
        advance(state, step)
        hold(step)

whole_job.run(advance_job, state, step_count=1)"""
# A compiled entry's MPI_COMM_WORLD is `entry_comm`. `hold` is as in Python, with 0 for None.
HOLD_SOURCE = """\
#include <mpi.h>
void pass_gate(void);
static int gate_steps[] = {{{gate_steps}}}, gate_count;
MPI_Comm entry_comm;
void hold(int step) {{
    while (gate_count < {count} && (!step || gate_steps[gate_count] < step)) {{
        gate_count++;
        pass_gate();
        if (!step) return;
    }}
}}
void hold_(int *step) {{ hold(*step); }}
void split_world(void) {{ MPI_Comm_split(MPI_COMM_WORLD, {index}, 0, &entry_comm); }}
void split_world_(MPI_Fint *comm) {{ split_world(), *comm = MPI_Comm_c2f(entry_comm); }}
"""
LATE_STEP = 10**9


class Entry(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """A program of two ranks. In a file, `base` names an earlier entry that gives the defaults.

    Attributes:
        issues: The ids of the defects that the program has shown.
        language: "python", "c" or "f90". The sections below go into that language's template.
        node_count: 1 for a program whose ranks share a temporary directory.
        gate_steps: After these steps come the checkpoint, the kill, the reclaim and the stop.
            `hold(step)` takes a step's fault earlier, and `hold()` the next fault, at any place.
            Faults that are left come after `end`.
        files: The text of further files. One that starts with `#!` is executable.
        inputs: Python code that creates input files.
        build: Shell commands that compile libraries.
        wrapper: The shell script that each rank runs. "$@" is the program, and $RANK is 0 or 1.
        stop: A regular expression. If given, the job must fail with such a message.
    """

    name: str
    issues: list[str] = []
    language: str = "python"
    node_count: int = 2
    step_count: int = 200
    gate_steps: list[int] | None = None
    declarations: str = ""
    setup: str = ""
    step: str = ""
    end: str = ""
    flags: list[str] = []
    files: dict[str, str] = {}
    inputs: str = ""
    build: str = ""
    wrapper: str = 'exec "$@"'
    stop: str | None = None

    def get_kind(self):
        """Return a value that the entries of one job must share."""
        if self.language != "python":
            return "compiled"
        if LATE_STEP in self.list_gate_steps():
            return f"inner, {self.list_gate_steps().count(LATE_STEP)} faults after job.run"
        return "inner" if "hold(" in self.setup + self.step + self.end else "boundary"

    def list_gate_steps(self):
        steps = self.gate_steps
        if steps is None:
            steps = [self.step_count * percentage // 100 for percentage in (10, 35, 50, 75)]
        return steps + [LATE_STEP] * (GATE_COUNT - len(steps))

    def prepare(self, directory, index):
        """Write the files of the job's `index`-th entry. Return the command of its program."""
        (directory / "output").mkdir(parents=True)
        for name, text in {**self.files, "wrapper.sh": f"#!/bin/sh\n{self.wrapper}\n"}.items():
            (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
            path.chmod(0o755 if text.startswith("#!") else 0o644)
        if self.inputs:
            subprocess.run([PYTHON, "-c", self.inputs], cwd=directory, check=True)
        if self.build:
            environment = {**os.environ, "PYTHON_INCLUDE": sysconfig.get_path("include")}
            if self.language != "python":
                environment["PATH"] = f"{builds.CONDA_PROGRAMS}:{environment['PATH']}"
            subprocess.run(["sh", "-ec", self.build], cwd=directory, env=environment, check=True)
        if self.language == "python":
            (directory / "model.py").write_text(self._format_python(index))
            return f"{PYTHON} {directory}/model.py"
        return str(self._compile(directory, index))

    def _format_python(self, index):
        loop = BOUNDARY_LOOP if self.get_kind() == "boundary" else INNER_LOOP
        return PYTHON_TEMPLATE.format(
            index=index,
            gate_steps=self.list_gate_steps(),
            setup=self.setup,
            step=indent(self.step, "    "),
            end=self.end,
            loop=loop.format(step_count=self.step_count),
        )

    def _compile(self, directory, index):
        if self.language == "c":
            declarations = "extern MPI_Comm entry_comm;\nvoid hold(int), split_world(void);\n"
            call, start = "hold({});", "split_world();"
        else:
            declarations = "integer :: entry_comm\n"
            call, start = "call hold({})", "call split_world(entry_comm)"
        source = builds.format_model(
            self.language,
            self.step_count,
            declarations=declarations + self.declarations,
            setup=self.setup,
            step=f"{self.step}\n{call.format('step')}",
            end=f"{self.end}\n{call.format(LATE_STEP + 1)}",
        )
        source = re.sub(r".*MPI_Init\(.*", rf"\g<0>\n{start}", source)
        path = directory / f"model.{self.language}"
        path.write_text(source.replace("MPI_COMM_WORLD", "entry_comm"))
        gate_steps = ", ".join(map(str, self.list_gate_steps()))
        hold_source = HOLD_SOURCE.format(gate_steps=gate_steps, count=GATE_COUNT, index=index)
        (directory / "hold.c").write_text(hold_source)
        return builds.build_program(directory, path, "hold.c", *self.flags)


def load_entries():
    """Return the entries of each file of `entries/`, by the file's stem."""
    entries = {}
    for path in sorted(Path(__file__).with_name("entries").glob("*.toml")):
        tables = tomllib.loads(path.read_text())
        for name, table in tables.items():
            base = tables[table.pop("base")] if "base" in table else {}
            tables[name] = {**base, "issues": [], **table, "name": f"{path.stem}.{name}"}
        entries[path.stem] = [msgspec.convert(table, Entry) for table in tables.values()]
    return entries
