"""The process trees of a group's ranks: their launch, capture, restore and exit."""

import contextlib
import functools
import os
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from tideover.errors import RetryError
from tideover.filesystem.references import finish_restore
from tideover.image import ImageContext, inspect_trees, restore_trees
from tideover.image.capture import Capture
from tideover.image.hierarchy import read_last_pid, write_last_pid
from tideover.image.records import PageRun
from tideover.image.sections import PageRequest
from tideover.mpi.hosting.payloads import PayloadWriter
from tideover.mpi.service import MpiService
from tideover.sandbox.sandbox import Sandbox
from tideover.sandbox.settings import RUNTIME_DIRECTORY
from tideover.supervisor import messages
from tideover.supervisor.binding import CoreBinding
from tideover.supervisor.phases import wrap_command, write_post_command
from tideover.supervisor.pieces import GroupReader, GroupState, GroupWriter
from tideover.supervisor.shared_memory_files import link_host_entries, move_temporary_files
from tideover.supervisor.stdin import StdinPipe
from tideover.supervisor.streams import RankStreams
from tideover.supervisor.words import StepWords
from tideover.tracing.stopped import StoppedProcess

_PORTABLE_PID_COUNT = 32_000  # Below the default kernel.pid_max of any node.
FREEZE_TIMEOUT_SECONDS = 5.0
OUTPUT_DIRECTORY_VARIABLE = "TIDEOVER_OUTPUT_DIRECTORY"


class RankTrees:
    """The ranks of one incarnation.

    Attributes:
        root_pids: The first process of each rank, while it runs.
    """

    def __init__(
        self,
        settings: messages.GroupSettings,
        state: GroupState,
        sandbox: Sandbox,
        mpi: MpiService,
        words: StepWords,
        send: Callable[[messages.Event], None],
    ) -> None:
        self.is_launched, self.is_frozen = state.is_launched, False
        self.root_pids: list[int | None] = [None] * len(state.steps)
        self.streams = [
            RankStreams(rank, position, send)
            for rank, position in enumerate(state.line_positions, start=settings.first_rank)
        ]
        self.binding = CoreBinding(
            sandbox.tracer.affinities,
            mpi.list_pids,
            lambda cpus: send(messages.CoresBound(cpus)),
            is_enabled=settings.may_bind,
        )
        self._settings = settings
        self._sandbox = sandbox
        self._mpi = mpi
        sandbox.prepare_attachment = mpi.prepare_attachment
        sandbox.tracer.release_addresses = mpi.shrink_arena
        self._words = words
        self._first_runtime_descriptor = state.first_runtime_descriptor
        self.stdin = StdinPipe(state.stdin_offset)
        named_descriptors = {"stdin": self.stdin.read_descriptor}
        for index, streams in enumerate(self.streams):
            named_descriptors[f"stdout/{index}"] = streams.stdout.write_descriptor
            named_descriptors[f"stderr/{index}"] = streams.stderr.write_descriptor
        self._context = ImageContext(
            tracer=sandbox.tracer,
            confine_process=sandbox.confine_process,
            saved_directories=sandbox.saved_directories,
            named_descriptors=named_descriptors,
            root_pids=self.root_pids,
            first_rank=settings.first_rank,
            permits_connection_reset=settings.may_reset_connections,
            retained_memory=sandbox.retainers,
            file_digests=sandbox.file_digests,
        )

    @property
    def has_ended(self) -> bool:
        """Whether no process is left. A rank's background process may still write output."""
        return self.is_launched and not any(self.root_pids) and not self._sandbox.tracer.list_pids()

    def describe_process(self, pid: int) -> str:
        """Name the rank of `pid`, unless that process has left its rank's session."""
        rank = self.find_rank(pid)
        return f"a process of group {self._settings.group}" if rank is None else f"rank {rank}"

    def find_rank(self, pid: int) -> int | None:
        """Return the rank in whose session the process or thread `pid` is."""
        with contextlib.suppress(OSError, ValueError):
            return self._settings.first_rank + self.root_pids.index(os.getsid(pid))
        return None

    def launch(self) -> None:
        """Start the command for each rank."""
        settings = self._settings
        self.is_launched = True
        self._mpi.install_client(settings.commands[0].words, Path(RUNTIME_DIRECTORY))
        # Programs name scratch files and seed generators by pid, so each group has its own range.
        first_pid = settings.group * (_PORTABLE_PID_COUNT // settings.files.group_count)
        write_last_pid(max(first_pid, read_last_pid()))
        inherited_variables = {
            os.fsdecode(name): os.fsdecode(value) for name, value in settings.environment.items()
        }
        texts = [settings.pre_command, settings.post_command, *inherited_variables.values()]
        for command in settings.commands:
            texts += (*command.words, *command.variables.values())
        link_host_entries(settings.files, texts)
        write_post_command(settings, is_restored=False)
        for index, streams in enumerate(self.streams):
            rank, command = settings.first_rank + index, settings.commands[index]
            variables = self._mpi.get_environment(rank) | _create_launcher_variables(
                settings, index
            )
            environment = inherited_variables | command.variables | variables
            environment[OUTPUT_DIRECTORY_VARIABLE] = settings.files.output_directory
            path = settings.stdin_path if rank == 0 else os.devnull
            stdin = os.open(path, os.O_RDONLY) if path else os.dup(self.stdin.read_descriptor)
            self.root_pids[index] = self._sandbox.start_process(
                wrap_command(settings, rank, command.words, environment, variables),
                environment,
                command.working_directory,
                (stdin, streams.stdout.write_descriptor, streams.stderr.write_descriptor),
            )
            os.close(stdin)

    def complete_output(self) -> None:
        """Pass on what the ranks have left, once no process runs."""
        for streams in self.streams:
            streams.end_line()
        move_temporary_files()

    def restore(self, reader: GroupReader, request_pages: PageRequest | None) -> None:
        """Recreate the trees of a checkpoint. They stay frozen."""
        self._words.set_steps(reader.state.steps, reader.state.step_count)
        if not self.is_launched:
            finish_restore()
            return
        with reader.open_sections(request_pages) as sections:
            self.root_pids[:] = restore_trees(self._context, reader.get_section("image"), sections)
            runs = reader.state.message_pages
            sections.request_runs(runs)
            streams = {run.section: functools.partial(sections.iterate_stream, run) for run in runs}
            self._mpi.restore(reader.get_section("mpi"), streams)
        self._sandbox.share_file_digests()
        write_post_command(self._settings, is_restored=True)
        self.is_frozen = True
        self.binding.suspend()

    def stop(self) -> dict[int, StoppedProcess]:
        """Stop every thread where it is, or raise `RetryError`."""
        self.is_frozen = True
        self.binding.suspend()
        try:
            return self._sandbox.tracer.freeze(FREEZE_TIMEOUT_SECONDS, restarts_calls=True)
        except RetryError:
            self.thaw()
            raise

    def freeze(self) -> Capture | None:
        """Stop the parked ranks, and flush their mappings. After `RetryError`, call `thaw`."""
        if not self.is_launched:
            return None
        processes = self.stop()
        if not {*self.root_pids} <= {None, *processes}:
            raise RetryError("a rank is exiting")
        if not self._mpi.is_parked():
            raise RetryError("a thread is entering an MPI call")
        if reason := self._mpi.get_status().reason:
            raise RetryError(reason)
        capture = inspect_trees(self._context, processes)
        self._sandbox.share_file_digests()
        capture.flush_mappings()
        return capture

    def create_writer(self, capture: Capture | None, *, is_at_boundary: bool) -> GroupWriter:
        """Add the messages of the drained links to the result of `freeze`."""
        runs: list[PageRun] = []

        def add_stream(index: int, stream: PayloadWriter) -> None:
            assert capture is not None
            runs.append(capture.add_stream(index, stream.read_into, stream.size))

        mpi_state = self._mpi.save(add_stream) if capture else b""
        state = replace(self._get_state(), is_at_boundary=is_at_boundary, message_pages=tuple(runs))
        return GroupWriter(state, capture, mpi_state)

    def thaw(self) -> None:
        """Let the ranks go on, if they are frozen."""
        if self.is_frozen:
            self.is_frozen = False
            self.binding.resume()
            self._sandbox.tracer.thaw()

    def _get_state(self) -> GroupState:
        for streams in self.streams:
            streams.forward_text()
        return GroupState(
            self.is_launched,
            self._first_runtime_descriptor,
            self._words.get_steps(),
            tuple(streams.lines.get_position() for streams in self.streams),
            step_count=self._words.get_step_count(),
            stdin_offset=self.stdin.get_offset(),
        )


def _create_launcher_variables(settings: messages.GroupSettings, index: int) -> dict[str, str]:
    """Wrapper scripts read those that the `mpiexec` of MPICH or of Open MPI sets."""
    values = {
        ("PMI_RANK", "PMIX_RANK", "OMPI_COMM_WORLD_RANK"): settings.first_rank + index,
        ("PMI_SIZE", "OMPI_COMM_WORLD_SIZE"): settings.rank_count,
        ("MPI_LOCALRANKID", "OMPI_COMM_WORLD_LOCAL_RANK"): index,
        ("MPI_LOCALNRANKS", "OMPI_COMM_WORLD_LOCAL_SIZE"): len(settings.commands),
        ("TIDEOVER_MPI_APPNUM",): settings.commands[index].index,
    }
    return {name: str(value) for names, value in values.items() for name in names}
