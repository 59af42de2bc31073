"""Starts a rank of an upgraded Python job. The arguments are those of `python`.

A released piece is a difference from a process that has run set-up and step 0. So this runs both,
with the release's unseeded numbers, and then loads the piece. Later images hold all of it.
If the release has not tested a restore yet, the piece may lack something. The job is then only a
few steps old, and all of them run again.
"""

import functools
import importlib
import os
import runpy
import sys
import threading
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash

from tideover.archive.migration.background_work import wait_for_background_work
from tideover.archive.migration.generators import (
    ReleasedSeeds,
    has_native_states,
    restore_generators,
)
from tideover.archive.migration.output_writers import OutputWriters, WriterPhase
from tideover.archive.migration.pinned_loader import PinnedLoader
from tideover.errors import ProgramError
from tideover.filesystem.settings import IMPORT_DIRECTORY, OUTPUT_DIRECTORY
from tideover.job.file_changes import InitialFiles
from tideover.job.handle import Job, init
from tideover.job.importing import Import
from tideover.job.records import RankRecord
from tideover.job.variables import Variables, shares_memory
from tideover.state.codec import StateOrigins, record_origins, restore_state
from tideover.support import procfs
from tideover.support.checks import Check
from tideover.support.libc import flush_streams

RELEASED_NAME = "{rank}/released"
UNTESTED_NAME = "untested"
# mpi4py's `irecv` allocates this without touching it. The releases needed no buffer.
_MAX_RECEIVE_BYTES = (1 << 31) - 1


class ReleasedRank(msgspec.Struct, frozen=True, kw_only=True):
    """What a rank needs of its piece besides the files of an import.

    Attributes:
        until_result: The answer of `until` before the piece's step, or None to ask again.
        propagates_nan: `MAX` and `MIN` of objects return a NaN of any rank.
        checks_variables: As in `Upgrade`.
        signatures: For an import, a hash of each object that the source's state had after step 0.
        kept_keys: The entries that an example's state has gained since the release.
    """

    job_id: str
    seed: str
    generators: bytes
    until_result: bool | None
    propagates_nan: bool
    checks_variables: bool
    needs_pinned_loader: bool
    is_import: bool
    signatures: bytes
    kept_keys: tuple[str, ...]

    @property
    def wraps_steps(self) -> bool:
        """Whether a check follows the steps."""
        return self.checks_variables or self.needs_pinned_loader


class _RepeatedOutput:
    """Drops standard output until `end`, since the job has printed those lines already."""

    def __init__(self) -> None:
        self._stdout, self._marker = os.dup(1), os.urandom(16)
        self._reader, writer = os.pipe()
        os.dup2(writer, 1)
        self._writer = writer
        threading.Thread(target=self._forward_text, daemon=True).start()

    def end(self) -> None:
        """Give the real stream to every descriptor of the pipe. A child keeps the pipe."""
        for stream in filter(None, (sys.stdout, sys.__stdout__)):
            stream.flush()
        flush_streams()
        pipe = os.readlink(f"/proc/self/fd/{self._writer}")
        for number in set(procfs.list_descriptors("self")) - {self._reader, self._writer}:
            path = f"/proc/self/fd/{number}"
            if os.path.lexists(path) and os.readlink(path) == pipe:
                os.dup2(self._stdout, number, os.get_inheritable(number))
        os.write(self._writer, self._marker)
        os.close(self._writer)

    def _forward_text(self) -> None:
        text = b""
        while self._marker not in text:
            text = text[-len(self._marker) :] + (data := os.read(self._reader, 1 << 16))
            if not data:
                return
        with open(self._stdout, "wb") as stdout:
            data = text.partition(self._marker)[2]
            while data or (data := os.read(self._reader, 1 << 16)):
                stdout.write(data)
                stdout.flush()
                data = b""
        os.close(self._reader)


class _Resumption:
    """What lasts from the start of the process to the end of `job.run`."""

    def __init__(self, released: ReleasedRank, rank: int) -> None:
        self.released, self.output = released, _RepeatedOutput()
        self.loader: PinnedLoader | None = None
        if released.needs_pinned_loader:
            directory = Path(IMPORT_DIRECTORY)
            self.loader = PinnedLoader(directory, rank, OUTPUT_DIRECTORY, released.job_id)
        self.seeds = ReleasedSeeds(released.seed, rank)
        self.until: Callable[[Any], object] | None = None
        self.variables: Variables | None = None
        self.files: InitialFiles | None = None
        self.writers: OutputWriters | None = None
        self._until_result = released.until_result

    def call_until(self, state: object) -> object:
        """The piece holds the effects of the first call."""
        result, self._until_result = self._until_result, None
        return self.until(state) if result is None and self.until else result

    def run_step(self, advance: Callable[[Any, int], object], state: Any, step: int) -> Any:
        """Check the variables after 1, 2, 4 and so on steps."""
        result = advance(state, step)
        if self.loader:
            self.loader.end_step(step)
        elif (count := step + 1 - init().first_step) & (count - 1) == 0:
            self.check_variables()
        return result

    def check_variables(self) -> None:
        """Raise `ProgramError` if steps have changed one since the load, or an input's offset."""
        if not (self.variables and self.files):
            return
        names = self.variables.find_changes(init()._discards.ranges).names
        files, file_names = self.files.find_changes()
        names += [
            f"the position in {os.fsdecode(file.path)}"
            for file in files
            if file.is_closed or (file.is_advanced and not file.is_writable)
        ]
        if names := names + file_names:
            raise ProgramError(
                f"steps change {', '.join(names[:4])} outside `state`, but the job has resumed "
                "from a checkpoint of the first release, which has only `state`. Such a variable "
                "started again from its value after step 0. If that cannot affect the results, "
                + (
                    "start again with --fresh --state-only"
                    if self.released.is_import
                    else f"resume with {Check.UPGRADE.option}"
                )
            )


class _ReleasedImport(Import):
    resumption: _Resumption

    def run(self, advance: Callable[[Any, int], object], state: object) -> None:
        if self.resumption.released.wraps_steps:
            advance = vars(advance)["__wrapped__"]
        super().run(advance, state)
        self.comm.Barrier()  # Rank 0 has emptied the import's directory.
        if self.resumption.writers:
            self.resumption.writers.set_phase(WriterPhase.LATER_STEPS)
        restore_generators(self.resumption.released.generators)
        if self.resumption.released.checks_variables:
            self.resumption.variables = variables = Variables(state, {"advance": advance})
            self.resumption.files = InitialFiles(variables.has_object)

    def prepare(self, advance: Callable[[Any, int], object], state: object) -> None:
        resumption, self._origins = self.resumption, StateOrigins()
        until, loader = resumption.until or (lambda state: None), resumption.loader
        if loader:
            loader.finish_setup(advance, state)
        else:
            record_origins(state, self._origins)
        if has_native_states(resumption.released.generators):
            resumption.seeds.seed_numba()
        if self.description.step:
            until(state)
            self._repeat_step(advance, state, 0)
            if not loader:
                record_origins(state, self._origins)
            until(state)
        resumption.seeds.stop()
        wait_for_background_work()
        resumption.output.end()
        if loader:
            loader.finish_first_step(advance, state)
        if Path(IMPORT_DIRECTORY, UNTESTED_NAME).exists():
            output = _RepeatedOutput()
            for step in range(1, self.description.step):
                self._repeat_step(advance, state, step)
                if loader:
                    loader.end_step(step)
                until(state)
            wait_for_background_work()
            output.end()
        if resumption.writers:  # The import replaces the files next.
            resumption.writers.set_phase(WriterPhase.UNCHECKED)

    def load_state(self, state: Any, data: memoryview, record: RankRecord) -> None:
        released, loader = self.resumption.released, self.resumption.loader
        kept_entries = {key: state.pop(key) for key in released.kept_keys}
        new_objects = [] if loader else self._list_new_objects(state)
        if loader:
            loader.restore(state, data, is_import=released.is_import)
        else:
            restore_state(state, data, self._origins, record.identities)
        for key, value in kept_entries.items():
            state[key] = value
        if new_objects:
            reachable = Variables(state, {}).collect_origins().values
            for value in new_objects:
                if reachable.get_label(value) and id(value) not in map(id, _list_objects(state)):
                    raise ProgramError(
                        f"a {_describe_type(value)} in the state is new, or had another type or "
                        "shape in the job of --restart-from, but a variable refers to it. Create "
                        "it in a step, and reach it only through the state"
                    )

    def _repeat_step(self, advance: Callable[[Any, int], object], state: object, step: int) -> None:
        init()._running_step = step
        advance(state, step)
        init()._running_step = None
        self._discards.end_step(functools.partial(shares_memory, state))

    def _list_new_objects(self, state: object) -> list[object]:
        """Return the objects of the state that the source's did not have after step 0."""
        signatures = set(memoryview(self.resumption.released.signatures).cast("Q"))
        return [
            value
            for value in (_list_objects(state) if signatures else ())
            if xxhash.xxh3_64_intdigest(
                _describe_type(value).encode(), self._origins.values.get_label(value)
            )
            not in signatures
        ]


def _list_objects(state: object) -> list[object]:
    record_origins(state, origins := StateOrigins())
    return list(origins.values.objects.values())


def _describe_type(value: object) -> str:
    is_array = isinstance(value, np.ndarray)
    return f"{value.dtype.str} {value.shape}" if is_array else type(value).__qualname__  # type: ignore[attr-defined]


def _wrap(function: Callable[..., object], original: object) -> Callable[..., object]:
    """Return `function` in a form of which a walk of the variables sees only `original`."""

    def call(*arguments: object) -> object:
        return function(*arguments)

    vars(call)["__wrapped__"] = original
    return call


def _install_resumption(resumption: _Resumption) -> None:
    run_steps = Job.run

    def run(
        job: Job, advance: Any, state: Any, step_count: Any = None, *, until: Any = None
    ) -> None:
        resumption.until = until
        if resumption.released.wraps_steps:
            advance = _wrap(functools.partial(resumption.run_step, advance), advance)
        until = until and _wrap(resumption.call_until, until)
        run_steps(job, advance, state, step_count, until=until)
        resumption.check_variables()
        if resumption.loader:
            resumption.loader.finish_steps()
        # They keep the program's objects alive.
        resumption.until = resumption.variables = resumption.files = None

    _ReleasedImport.resumption = resumption
    Job.import_class, Job.run = _ReleasedImport, run  # type: ignore[method-assign,assignment]


def _adapt_mpi(*, propagates_nan: bool) -> None:
    """mpi4py's own reductions of objects have the releases' pairwise order already."""
    os.environ["MPI4PY_RC_FAST_REDUCE"] = "1"
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    os.environ["MPI4PY_RC_IRECV_BUFSZ"] = str(min(_MAX_RECEIVE_BYTES, memory_bytes // 4))
    mpi: Any = importlib.import_module("mpi4py.MPI")
    name = f"group-{mpi.Get_processor_name().rpartition('-')[2]}"
    mpi.Get_processor_name = lambda: name
    mpi.Init = mpi.Init_thread = lambda required=0: mpi.Query_thread()

    class Selection(mpi.Op):  # type: ignore[misc]
        def __call__(self, left: Any, right: Any) -> Any:
            is_number = isinstance(right, float | np.floating | np.ndarray)
            return right if is_number and right != right else super().__call__(left, right)

    if propagates_nan:
        mpi.MAX, mpi.MIN = Selection(mpi.MAX), Selection(mpi.MIN)


def main() -> None:
    """Run the program in `sys.argv` as `python` would."""
    rank = int(os.environ["TIDEOVER_MPI_RANK"])
    path = Path(IMPORT_DIRECTORY, RELEASED_NAME.format(rank=rank))
    released = None  # The job starts from its beginning.
    if path.exists():
        released = msgspec.msgpack.decode(path.read_bytes(), type=ReleasedRank)
    _adapt_mpi(propagates_nan=released is None or released.propagates_nan)
    writers = None if released and released.is_import else OutputWriters(rank)
    if released:
        resumption = _Resumption(released, rank)
        resumption.writers = writers
        _install_resumption(resumption)
    module = sys.modules["__main__"] = types.ModuleType("__main__")
    vars(module)["__builtins__"] = sys.modules["builtins"]
    if sys.argv[1] == "-m":
        sys.argv, sys.path[:0] = sys.argv[2:], [os.getcwd()]
        runpy._run_module_as_main(sys.argv[0])  # type: ignore[attr-defined]
    else:
        sys.argv, sys.path[:0] = sys.argv[1:], [os.path.dirname(os.path.realpath(sys.argv[1]))]
        module.__file__ = script = sys.argv[0]
        exec(compile(Path(script).read_bytes(), script, "exec", dont_inherit=True), vars(module))


if __name__ == "__main__":
    importlib.import_module("tideover.archive.migration.python_rank").main()
