"""A forked copy of a rank, which replays recorded steps and reports what it computes."""

import contextlib
import io
import mmap
import os
import pickle
import signal
import socket
import types
import warnings
from typing import Any, NoReturn

import msgspec
import xxhash

from tideover.alignment import round_up
from tideover.rank.failures import DivergenceError, describe_failure
from tideover.rank.global_generators import restore_global_generators
from tideover.rank.outside.variables import OutsideVariables
from tideover.rank.piece import PieceLabel, PieceReader
from tideover.rank.rehearsal import isolation
from tideover.rank.state.format import Array
from tideover.rank.state.memory import get_address_range
from tideover.rank.stepper import Stepper
from tideover.transport.endpoint import Endpoint
from tideover.transport.replay import ReplayMismatchError

# In place of a state key: the step made other communication calls than the log has.
CALLS_KEY = "sequence of communication calls"
_MIN_COPIED_BYTES = 2 << 20


class Recording(msgspec.Struct):
    """Follows the piece in the shared file, and precedes the steps' receive logs."""

    label: PieceLabel
    piece_bytes: int
    log_sizes: list[int]
    timeout_seconds: float
    restores_only_state: bool


class Report(msgspec.Struct):
    """A replica's results so far.

    Attributes:
        states: The digests of the state's keys after each replayed step.
        opaque_objects: The digests of the libraries' objects after the last step, by name.
        divergence: The message of a `DivergenceError` that a replayed step has raised.
        obstacle: Why not all steps were replayed.
    """

    states: list[dict[str, int]] = []
    opaque_objects: dict[str, int] = {}
    divergence: str = ""
    obstacle: str = (
        "a step started a thread or a process, waited for a thread, or wrote a file outside the "
        "output directory or, in native code, one of over 256 MiB"
    )


class Replica:
    """The rank's handle on a copy of itself as it is now. The copy exits when this is closed.

    The copy loads the piece if `is_restored`. Otherwise it must be forked at the piece's step.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        stepper: Stepper,
        variables: OutsideVariables,
        descriptor: int,
        *,
        is_restored: bool,
    ) -> None:
        self._connection, connection = socket.socketpair()
        self._received = bytearray()
        with connection, warnings.catch_warnings():
            warnings.simplefilter("ignore")  # About threads, which the copy does not have.
            # The intermediate process keeps the copy out of the program's calls of `wait`.
            if not (pid := os.fork()):
                try:
                    if not os.fork():
                        _serve(endpoint, stepper, variables, connection, descriptor, is_restored)
                finally:
                    os._exit(0)
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, 0)
        self._receive(1)  # The copy shares no offset and no large array any more.

    def start_replay(self, recording: Recording) -> None:
        """Call when the shared file is complete."""
        with contextlib.suppress(OSError):
            self._connection.sendall(msgspec.msgpack.encode(recording), socket.MSG_NOSIGNAL)
            self._connection.shutdown(socket.SHUT_WR)

    def poll_report(self, *, is_blocking: bool) -> Report | None:
        """Return the last report, once the copy has exited."""
        with contextlib.suppress(BlockingIOError):
            while data := self._receive(1 << 16, 0 if is_blocking else socket.MSG_DONTWAIT):
                self._received += data
            fields: dict[str, Any] = {}
            for line in self._received.split(b"\n")[:-1]:
                update = msgspec.json.decode(line)
                fields |= update | {"states": fields.get("states", []) + update.get("states", [])}
            return Report(**fields)
        return None

    def close(self) -> None:
        self._connection.close()

    def _receive(self, byte_count: int, flags: int = 0) -> bytes:
        try:
            return self._connection.recv(byte_count, flags)
        except ConnectionResetError:
            return b""


def _serve(
    endpoint: Endpoint,
    stepper: Stepper,
    variables: OutsideVariables,
    connection: socket.socket,
    descriptor: int,
    is_restored: bool,
) -> NoReturn:
    channel = connection.fileno()

    def send_update(**fields: object) -> None:
        with open(channel, "wb", closefd=False) as stream:
            stream.write(msgspec.json.encode(fields) + b"\n")

    try:
        try:
            isolation.detach_descriptors([channel, descriptor])
            isolation.prefer_for_oom_kill()
            arrays = [variable.read() for variable in variables.list_arrays()]
            _unshare_arrays(arrays + variables.list_state_arrays())
        finally:
            os.write(channel, b"\n")
        with open(channel, "rb", closefd=False) as stream:
            recording = msgspec.msgpack.decode(stream.read(), type=Recording)
        isolation.isolate_process(stepper.output.path)
        endpoint.detach()  # The rank may have buffered messages of its next step.
        data = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
        signal.setitimer(signal.ITIMER_REAL, recording.timeout_seconds)
        piece = PieceReader(data[: recording.piece_bytes], recording.label)
        if recording.restores_only_state:
            piece.variables = memoryview(b"")
            piece.header = msgspec.structs.replace(piece.header, open_inputs=b"")
        if is_restored:
            stepper.restore_values(piece)
        else:  # A fork seeds some generators anew.
            restore_global_generators(piece.header.global_generators)
        offset = recording.piece_bytes
        for step, size in enumerate(recording.log_sizes, piece.header.step):
            try:
                stepper.replay_isolated_step(step, data[offset : offset + size])
            except ReplayMismatchError:
                send_update(states=[{CALLS_KEY: 0}])
                break
            except DivergenceError as error:
                send_update(divergence=str(error))
                break
            send_update(states=[stepper.compute_key_digests()])
            offset += size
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
