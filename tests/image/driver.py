"""Runs programs in a sandbox, with captures and restores at random instants.

Each rank reads one byte of its standard input before each step. Once all have read theirs, the
supervisor captures them after random delays. So every step is captured, at any load.

Most restores are in place. The ranks that leave their memory to one have run on beyond the capture,
and some of their pages are overwritten or freed lazily. Or they are those of an earlier sandbox.
"""

import contextlib
import dataclasses
import fcntl
import mmap
import os
import pickle
import random
import select
import subprocess
import sys
import termios
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from tests.filesystem.channel import receive_object, send_object
from tests.filesystem.memory_storage import run_memory_server
from tests.image.sections import RecordingStore, create_sections, open_sections
from tideover import image
from tideover.errors import RetryError, TideoverError
from tideover.filesystem.settings import FileServerSettings
from tideover.sandbox.retainers import RetainerFactory, RetainerPool
from tideover.sandbox.sandbox import RetainerAccess, enter_sandbox, raise_descriptor_limit
from tideover.sandbox.settings import SandboxSettings, list_read_only_directories
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.channel import create_socket_pair
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.tracer import Exited, Tracer

PROGRAM_DIRECTORY = Path(__file__).parent.resolve() / "programs"
FREEZE_TIMEOUT_SECONDS = 200
DIVERGED_FREEZE_TIMEOUT_SECONDS = 1
MADV_GUARD_INSTALL = 102
ADVICE = (mmap.MADV_DONTNEED, mmap.MADV_DONTFORK, mmap.MADV_NOHUGEPAGE, MADV_GUARD_INSTALL)
DAMAGED_PAGE_COUNT = 40  # Of each process.


@dataclasses.dataclass
class Plan:
    """`commands` has one for each rank. A restore follows every `restore_interval`th capture.

    Attributes:
        edit_image: Gets the plan and the metadata before each restore, and returns the metadata.
        prepare_capture: Gets the plan and the frozen processes before each capture.
        in_place_share: Of the sandboxes, which take over the retained memory and leave their own.
        change_memory: Gets the frozen processes that leave their memory, instead of their run
            beyond the capture and the random damage.
        delay_seconds: The range of the delay before a capture, which is drawn log-uniformly.
        has_file_server: Whether the ranks start on a FUSE mount, instead of in /dev/shm.
        directory_descriptor: Set by the driver. Through it `directory` is writable in a sandbox.
        has_user_namespace: Whether the driver runs as a user without capabilities.
        descriptor_limit: The node's `ulimit -n`, or None for that of the tests.
    """

    commands: list[list[str]]
    directory: Path
    captures_per_step: int = 2
    restore_interval: int = 2
    delay_seconds: tuple[float, float] = (0.0001, 0.02)
    seed: int = 0
    has_file_server: bool = False
    has_user_namespace: bool = False
    permits_connection_reset: bool = False
    edit_image: Callable | None = None
    prepare_capture: Callable | None = None
    in_place_share: float = 0.8
    change_memory: Callable | None = None
    descriptor_limit: int | None = None
    directory_descriptor: int = -1

    @property
    def launch_directory(self):
        return self.directory / "launch"


@dataclasses.dataclass
class Result:
    outputs: list[bytes]
    exit_codes: list[int | None]
    error: str | None = None
    retry_reasons: list[str] = dataclasses.field(default_factory=list)
    capture_count: int = 0
    restore_count: int = 0
    kept_page_counts: list[int] = dataclasses.field(default_factory=list)
    max_section_bytes: int = 0
    durations: dict[str, list[float]] = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class Checkpoint:
    metadata: bytes
    sections: list[bytes]
    file_snapshot: tuple | None
    remaining_capture_count: int


def run_plan(plan):
    """Return the `Result` of `plan`, which runs in a new interpreter."""
    command = [sys.executable, "-m", "tests.image.driver"]
    if plan.has_user_namespace and os.geteuid() == 0:
        command = ["unshare", "--user", "--map-user=1000", "--map-group=1000", *command]
    if plan.descriptor_limit:
        command = ["prlimit", f"--nofile={plan.descriptor_limit}", *command]
    output = subprocess.check_output(
        command, input=pickle.dumps(plan), cwd=PROGRAM_DIRECTORY.parents[2]
    )
    return pickle.loads(output)


class Supervisor:
    def __init__(self, plan, result, sandbox, server):
        self._plan, self._result, self._sandbox, self._server = plan, result, sandbox, server
        self._tracer, self._store = sandbox.tracer, RecordingStore()
        self._random = random.Random(f"{plan.seed} {result.restore_count}")
        self._inputs = [os.pipe() for _ in plan.commands]
        self._outputs = [os.pipe() for _ in plan.commands]
        streams = {f"stdin/{rank}": pipe[0] for rank, pipe in enumerate(self._inputs)}
        streams |= {f"stdout/{rank}": pipe[1] for rank, pipe in enumerate(self._outputs)}
        self._context = image.ImageContext(
            sandbox.tracer,
            sandbox.confine_process,
            sandbox.saved_directories,
            streams | {"stderr": 2},
            [],
            permits_connection_reset=plan.permits_connection_reset,
            has_file_server=plan.has_file_server,
            retained_memory=sandbox.retainers,
        )

    def run_ranks(self, checkpoint):
        """Return the checkpoint for the next incarnation, or None if all ranks have exited."""
        if checkpoint is None:
            self._start_ranks()
            remaining_count = self._plan.captures_per_step
        else:
            with open_sections(checkpoint.sections) as sections, self._measure_duration("restore"):
                pids = image.restore_trees(self._context, checkpoint.metadata, sections)
            self._context.root_pids = pids
            self._result.restore_count += 1
            self._result.kept_page_counts.append(self._context.kept_page_count)
            remaining_count = checkpoint.remaining_capture_count
        if self._plan.has_file_server and checkpoint is not None:
            self._call_server("attach", (1, 0, 0))
        self._tracer.thaw()
        while any(self._context.root_pids):
            if remaining_count:
                remaining_count -= 1
                low, high = self._plan.delay_seconds
                self._handle_events_for(low * (high / low) ** self._random.random())
                checkpoint = self._capture_ranks(remaining_count)
                if checkpoint and self._result.capture_count % self._plan.restore_interval == 0:
                    return checkpoint
                self._tracer.thaw()
            else:
                self._start_step()
                remaining_count = self._plan.captures_per_step
        self._read_outputs()
        return None

    def diverge_ranks(self):
        """Call after the result is sent, since this changes it."""
        if self._plan.change_memory:
            with contextlib.suppress(OSError):
                self._plan.change_memory(self._tracer.freeze(FREEZE_TIMEOUT_SECONDS))
            return
        self._tracer.thaw()
        with contextlib.suppress(RetryError, TideoverError):
            for _, writer in self._inputs:
                os.write(writer, b"\n" * self._random.randrange(3))
            self._handle_events_for(self._random.uniform(0, 0.03))
            for process in self._tracer.freeze(DIVERGED_FREEZE_TIMEOUT_SECONDS).values():
                with contextlib.suppress(OSError):
                    self._damage_memory(process)

    def _damage_memory(self, process):
        mappings = [
            mapping
            for mapping in procfs.read_mappings(process.pid)
            if mapping.permissions == "rw-p" and mapping.start not in RUNTIME_ADDRESSES
        ]
        batch = CallBatch()
        for mapping in self._random.choices(mappings, k=DAMAGED_PAGE_COUNT):
            address = self._random.randrange(mapping.start, mapping.end)
            page_address = address - address % PAGE_SIZE
            batch.add_call(Call.GETRANDOM, address, 1, 0)
            if self._random.random() < 0.1:
                batch.add_call(
                    Call.MADVISE, mapping.start, mapping.end - mapping.start, mmap.MADV_FREE
                )
            if self._random.random() < 0.1:
                batch.add_call(Call.MADVISE, page_address, PAGE_SIZE, self._random.choice(ADVICE))
        process.leader.run_batch(batch, check=False)

    def _start_ranks(self):
        plan = self._plan
        if plan.has_file_server:
            self._call_server("attach", (1, 0, 0))
        directory = str(plan.launch_directory) if plan.has_file_server else "/dev/shm"
        environment = {
            "PATH": os.environ["PATH"],
            "TMPDIR": directory,
            "PYTHONDONTWRITEBYTECODE": "1",
            "OPENBLAS_NUM_THREADS": "2",
        }
        self._context.root_pids = [
            self._sandbox.start_process(command, environment, directory, (stdin[0], stdout[1], 2))
            for command, stdin, stdout in zip(
                plan.commands, self._inputs, self._outputs, strict=True
            )
        ]

    def _start_step(self):
        def list_live_inputs():
            pairs = zip(self._inputs, self._context.root_pids, strict=True)
            return [pipe for pipe, pid in pairs if pid]

        for _, writer in list_live_inputs():
            os.write(writer, b"\n")
        while any(
            any(fcntl.ioctl(reader, termios.FIONREAD, bytes(4))) for reader, _ in list_live_inputs()
        ):
            self._handle_events_for(0.001)

    def _handle_events_for(self, seconds):
        deadline, readers = time.monotonic() + seconds, [pipe[0] for pipe in self._outputs]
        while True:
            select.select([self._tracer, *readers], [], [], max(deadline - time.monotonic(), 0))
            self._read_outputs()
            for event in self._tracer.handle_events():
                if not isinstance(event, Exited):
                    raise TideoverError(event.description)
                rank = self._context.root_pids.index(event.pid)
                self._context.root_pids[rank] = None
                self._result.exit_codes[rank] = os.waitstatus_to_exitcode(event.wait_status)
            if time.monotonic() >= deadline:
                return

    def _read_outputs(self):
        for rank, (reader, _) in enumerate(self._outputs):
            while select.select([reader], [], [], 0)[0]:
                self._result.outputs[rank] += os.read(reader, 1 << 16)

    def _capture_ranks(self, remaining_count):
        try:
            processes = self._tracer.freeze(FREEZE_TIMEOUT_SECONDS)
            if self._plan.prepare_capture:
                self._plan.prepare_capture(self._plan, processes)
            with self._measure_duration("inspection"):
                capture = image.inspect_trees(self._context, processes)
            capture.flush_mappings()
        except RetryError as error:
            self._result.retry_reasons.append(str(error))
            return None
        snapshot = None
        if self._plan.has_file_server:
            snapshot = self._call_server("save", capture.file_references)
        with self._measure_duration("pages"):
            sections = create_sections(capture, self._store)
        self._result.max_section_bytes = max(self._result.max_section_bytes, *map(len, sections))
        self._result.capture_count += 1
        self._read_outputs()
        return Checkpoint(capture.encode(), sections, snapshot, remaining_count)

    @contextlib.contextmanager
    def _measure_duration(self, phase):
        start_time = time.monotonic()
        yield
        self._result.durations.setdefault(phase, []).append(time.monotonic() - start_time)

    def _call_server(self, *command):
        send_object(self._server, command)
        if isinstance(reply := receive_object(self._server)[0], Exception):
            raise reply
        return reply


def run_incarnation(plan, result, checkpoint, connection, retainers):
    read_only = (*list_read_only_directories(), str(PROGRAM_DIRECTORY))
    settings = SandboxSettings(
        mount_directory=str(plan.directory / "mount"),
        hostname="node",
        read_only_directories=read_only,
    )
    server_settings = FileServerSettings(
        job_id="job",
        group=0,
        group_count=1,
        shared_directories=(str(plan.launch_directory),),
        output_directory="/tideover/output",
        work_directory=str(plan.directory / "mount"),
        private_directories=("/tmp",),
        read_only_directories=read_only,
    )
    (commands, server_commands), (events, server_events) = (create_socket_pair() for _ in range(2))

    def run_file_server(descriptor):
        snapshot = pickle.dumps(checkpoint and checkpoint.file_snapshot)
        run_memory_server(server_settings, descriptor, server_commands, server_events, snapshot)

    plan.directory_descriptor = os.open(plan.directory, os.O_PATH)
    sandbox = enter_sandbox(
        settings,
        run_file_server if plan.has_file_server else None,
        [plan.directory_descriptor, *(item.fileno() for item in (connection, commands, events))],
        [server_commands.fileno(), server_events.fileno()],
        retainers,
    )
    if checkpoint:
        sandbox.continue_clocks(image.read_clocks(checkpoint.metadata))
    supervisor = Supervisor(plan, result, sandbox, commands)
    try:
        checkpoint = supervisor.run_ranks(checkpoint)
    except TideoverError as error:
        result.error, checkpoint = f"{type(error).__name__}: {error}", None
    send_object(connection, (result, checkpoint))
    if checkpoint is not None and retainers is not None and result.restore_count:
        supervisor.diverge_ranks()


def serve_incarnation(pid, connection, retainer_channel, pool, tracer):
    """Return the result and the checkpoint, once the keeper `pid` has exited."""
    tracer.watch_child(pid)
    sources, reply = [tracer, connection, retainer_channel], None
    while tracer in sources or connection in sources:
        for source in select.select(sources, [], [])[0]:
            if source is connection:
                reply = receive_object(connection)[0]
                sources.remove(connection)
            elif source is tracer:
                if Exited in map(type, tracer.handle_events()):
                    sources.remove(tracer)
            else:
                try:
                    pool.serve_request(retainer_channel)
                except EOFError:
                    sources.remove(retainer_channel)
    return reply


def run_incarnations(plan):
    for directory in (plan.directory / "mount", plan.launch_directory):
        directory.mkdir(parents=True, exist_ok=True)
    result, checkpoint = Result([b""] * len(plan.commands), [None] * len(plan.commands)), None
    raise_descriptor_limit()
    tracer, generator = Tracer(lambda *_: None), random.Random(plan.seed)
    pool = RetainerPool(factory := RetainerFactory(tracer))
    while True:
        connection, child_connection = create_socket_pair()
        retainer_channel, child_channel = create_socket_pair()
        retainers = RetainerAccess(child_channel, factory)
        retainers = retainers if generator.random() < plan.in_place_share else None
        if (pid := os.fork()) == 0:
            try:
                run_incarnation(plan, result, checkpoint, child_connection, retainers)
            except BaseException:
                traceback.print_exc()
            os._exit(0)
        child_connection.close()
        child_channel.close()
        with connection, retainer_channel:
            result, checkpoint = serve_incarnation(pid, connection, retainer_channel, pool, tracer)
        if checkpoint is None:
            return result
        pool.start_survey()
        for _ in range(generator.choice((0, 1, 1000))):
            pool.continue_survey()
        if plan.edit_image:
            checkpoint.metadata = plan.edit_image(plan, checkpoint.metadata)


if __name__ == "__main__":
    from tests.image import driver  # The classes must have their module's name in a pickle.

    sys.stdout.buffer.write(pickle.dumps(driver.run_incarnations(pickle.load(sys.stdin.buffer))))
