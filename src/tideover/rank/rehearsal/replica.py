"""A forked copy of a rank, which replays recorded steps and reports what it computes."""

import contextlib
import enum
import io
import mmap
import os
import pickle
import select
import signal
import socket
import threading
import time
import types
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import xxhash

from tideover.alignment import round_up
from tideover.rank.failures import UnsavedVariableError, describe_failure
from tideover.rank.files.messages import REPLICA_NAME
from tideover.rank.global_generators import restore_global_generators
from tideover.rank.outside.variables import OutsideVariables
from tideover.rank.piece import PieceLabel, PieceReader
from tideover.rank.recent_children import recent_children
from tideover.rank.rehearsal import isolation, threads
from tideover.rank.rehearsal.child_results import replay_child_results
from tideover.rank.rehearsal.output_overlay import OpenFile, OutputOverlay
from tideover.rank.shown_warnings import ignore_warnings
from tideover.rank.stepper import Stepper
from tideover.state.format import Array
from tideover.state.memory import get_address_range
from tideover.transport.endpoint import Endpoint
from tideover.transport.replay import ReplayMismatchError

# In place of a state key: the step made other communication calls than the log has.
CALLS_KEY = "sequence of communication calls"
# A replica whose threads all wait for locks for this long needs a thread that it does not have.
DEADLOCK_TIMEOUT_SECONDS = 2.0
_MIN_COPIED_BYTES = 2 << 20
_PID_BYTES = 4


class Role(enum.Enum):
    """The controls load no piece, so they must be forked at the piece's step."""

    RESTORED = enum.auto()
    CONTROL = enum.auto()
    DISTORTED_CLOCK_CONTROL = enum.auto()


class Recording(msgspec.Struct):
    """Follows the piece in the shared file, and precedes the steps' receive logs."""

    label: PieceLabel
    piece_bytes: int
    log_sizes: list[int]
    timeout_seconds: float
    restores_only_state: bool
    open_files: list[OpenFile]
    child_results: list[bytes] = []


class Report(msgspec.Struct):
    """A replica's results so far.

    Attributes:
        states: The digests of the state's keys after each replayed step.
        opaque_objects: The digests of the libraries' objects after the last step, by name.
        files: The digests of the written output files, once all steps and threads have ended.
        has_read_output: See `OutputOverlay`.
        divergence: The message of a `UnsavedVariableError` that a replayed step has raised.
        obstacle: Why not all steps were replayed.
    """

    states: list[dict[str, int]] = []
    opaque_objects: dict[str, int] = {}
    files: dict[str, int] | None = None
    has_read_output: bool = False
    divergence: str = ""
    obstacle: str = "a step started a process, or crashed or timed out in the rank's copy"


class Replica:
    """The rank's handle on a copy of itself as it is now. The copy exits when this is closed."""

    def __init__(
        self,
        endpoint: Endpoint,
        stepper: Stepper,
        variables: OutsideVariables,
        descriptor: int,
        role: Role,
    ) -> None:
        self._connection, connection = socket.socketpair()
        self._received = bytearray()
        self._wait_state: list[str] | None = None
        self._wait_state_time = 0.0
        workers = threads.list_queue_workers()
        with (
            connection,
            recent_children.exclude_children(),
            _block_sigterm(),
            ignore_warnings() as filters,  # About threads, which the copy does not have.
        ):
            # The intermediate process keeps the copy out of the program's calls of `wait`.
            if not (pid := os.fork()):
                try:
                    if not os.fork():
                        warnings.filters = filters
                        _serve(endpoint, stepper, variables, connection, descriptor, role, workers)
                finally:
                    os._exit(0)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)
        # The copy then shares no offset and no large array any more.
        self._pid = int.from_bytes(self._receive(_PID_BYTES, socket.MSG_WAITALL))

    def start_replay(self, recording: Recording) -> None:
        """Call when the shared file is complete."""
        with contextlib.suppress(OSError):
            self._connection.sendall(msgspec.msgpack.encode(recording), socket.MSG_NOSIGNAL)
            self._connection.shutdown(socket.SHUT_WR)

    def poll_report(self, *, is_blocking: bool) -> Report | None:
        """Return the last report, once the copy has exited or is deadlocked."""
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        while not (is_deadlocked := self._is_deadlocked()):
            if poller.poll(250 * DEADLOCK_TIMEOUT_SECONDS * is_blocking):
                if not (data := self._receive(1 << 16)):
                    break
                self._received += data
            elif not is_blocking:
                return None
        fields: dict[str, Any] = {}
        if is_deadlocked:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid, signal.SIGKILL)
            fields["obstacle"] = "a step waited for a thread that the rank's copy does not have"
        for line in self._received.split(b"\n")[:-1]:
            update = msgspec.json.decode(line)
            fields |= update | {"states": fields.get("states", []) + update.get("states", [])}
        return Report(**fields)

    def close(self) -> None:
        self._connection.close()

    def _is_deadlocked(self) -> bool:
        if time.monotonic() < self._wait_state_time + DEADLOCK_TIMEOUT_SECONDS:
            return False
        previous_state, self._wait_state = self._wait_state, threads.read_wait_state(self._pid)
        self._wait_state_time = time.monotonic()
        return bool(previous_state) and previous_state == self._wait_state

    def _receive(self, byte_count: int, flags: int = 0) -> bytes:
        try:
            return self._connection.recv(byte_count, flags)
        except ConnectionResetError:
            return b""


@contextlib.contextmanager
def _block_sigterm() -> Iterator[None]:
    """A replica never leaves this context, so the program's handler does not run in it."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _serve(
    endpoint: Endpoint,
    stepper: Stepper,
    variables: OutsideVariables,
    connection: socket.socket,
    descriptor: int,
    role: Role,
    queue_workers: list[tuple[threading.Thread, Any]],
) -> NoReturn:
    channel = connection.fileno()

    def send_update(**fields: object) -> None:
        with open(channel, "wb", closefd=False) as stream:
            stream.write(msgspec.json.encode(fields) + b"\n")

    def abort(obstacle: str) -> None:
        send_update(obstacle=obstacle)
        os._exit(0)

    try:
        try:
            overlay = OutputOverlay(os.path.realpath(stepper.output.path), abort)
            isolation.detach_descriptors([channel, descriptor])
            isolation.prefer_for_oom_kill()
            Path("/proc/self/comm").write_bytes(REPLICA_NAME)
            arrays = [variable.read() for variable in variables.list_arrays()]
            _unshare_arrays(arrays + variables.list_state_arrays())
        finally:
            os.write(channel, os.getpid().to_bytes(_PID_BYTES))
        with open(channel, "rb", closefd=False) as stream:
            recording = msgspec.msgpack.decode(stream.read(), type=Recording)
        if role is Role.DISTORTED_CLOCK_CONTROL:
            isolation.distort_clocks()
        isolation.isolate_process(overlay, abort)
        overlay.install(recording.open_files)
        endpoint.detach()  # The rank may have buffered messages of its next step.
        data = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
        signal.setitimer(signal.ITIMER_REAL, recording.timeout_seconds)
        piece = PieceReader(data[: recording.piece_bytes], recording.label)
        if recording.restores_only_state:
            piece.variables = memoryview(b"")
            piece.header = msgspec.structs.replace(piece.header, open_inputs=b"")
        threads.restart_workers(queue_workers)
        if role is Role.RESTORED:
            if stepper.replay_imports(piece):
                overlay.reset_files(recording.open_files)
            stepper.restore_values(piece)
        else:  # A fork seeds some generators anew.
            restore_global_generators(piece.header.global_generators)
        # The files that a child has written are the rank's, which may have changed them since.
        replay_child_results(
            recording.child_results, lambda: setattr(overlay, "has_read_output", True)
        )
        offset = recording.piece_bytes
        for step, size in enumerate(recording.log_sizes, piece.header.step):
            try:
                stepper.replay_isolated_step(step, data[offset : offset + size])
            except ReplayMismatchError:
                send_update(states=[{CALLS_KEY: 0}], has_read_output=overlay.has_read_output)
                break
            except UnsavedVariableError as error:
                send_update(divergence=str(error))
                break
            digests = stepper.compute_key_digests()
            send_update(states=[digests], has_read_output=overlay.has_read_output)
            offset += size
        else:
            send_update(files=overlay.compute_digests() if threads.join_threads() else None)
        send_update(obstacle="", opaque_objects=_compute_opaque_digests(variables))
    except BaseException as error:
        send_update(obstacle=describe_failure(error).strip().splitlines()[-1])
    finally:
        os._exit(0)


class _DataPickler(pickle.Pickler):
    """Its output is only hashed. It omits functions, since local ones cannot be pickled."""

    def persistent_id(self, value: object) -> str | None:
        return "" if type(value) in (types.LambdaType, types.ModuleType) else None


def _compute_opaque_digests(variables: OutsideVariables) -> dict[str, int]:
    digests = {}
    for name, value in variables.list_opaque_objects():
        with contextlib.suppress(Exception):
            _DataPickler(stream := io.BytesIO()).dump(value)
            digests[name] = xxhash.xxh3_64_intdigest(stream.getbuffer())
    return digests


def _unshare_arrays(arrays: list[Array]) -> None:
    """Copy large arrays to new pages. A copy on write would split the rank's huge pages."""
    for low, high in {
        get_address_range(item) for item in arrays if item.nbytes >= _MIN_COPIED_BYTES
    }:
        start, end = round_up(low, mmap.PAGESIZE), high - high % mmap.PAGESIZE
        isolation.copy_to_private_pages(start, end - start)
