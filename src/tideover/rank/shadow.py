"""The replacement's side of a live takeover: runs the primary's steps from its receive log."""

import select
import socket

from tideover.errors import CorruptDataError
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.bootstrap_log import LogReader
from tideover.rank.failures import StateMismatchError, describe_failure
from tideover.rank.piece import PieceReader
from tideover.rank.shadow_stream import HEADER, FrameKind
from tideover.rank.shared_words import IS_WAITING
from tideover.rank.stepper import Stepper
from tideover.state.codec import find_difference

# Fewer steps would say little about whether the state is complete.
MIN_REPLAYED_STEPS = 2


class _InterruptedError(Exception):
    """The agent has another request, or has made this rank the primary."""


class Shadow:
    """Follows one primary at a time. Sends are discarded.

    Attributes:
        cut_id: The last hold that the primary announced.
    """

    def __init__(self, link: AgentLink, stepper: Stepper) -> None:
        self.cut_id = ""
        self._link = link
        self._stepper = stepper
        self._payload = memoryview(bytearray(HEADER.size))
        self._diverged_id: str | None = None
        self._first_step = 0
        self._has_caught_up = False

    def run(
        self, request: messages.ShadowRequest, buffer: memoryview, connection: socket.socket
    ) -> bool:
        """Load the wave's piece and follow the stream. Return whether the state is a cut's."""
        link, stepper, wave_id = self._link, self._stepper, request.checkpoint_id
        link.shadow_request, self._has_caught_up = None, False
        is_synchronized = False
        with connection:
            connection.setblocking(False)
            try:
                stepper.restore(stepper.open_piece(request, buffer))
                link.send(messages.ShadowStarted(wave_id))
                self._first_step, cut_id, digest = stepper.step, "", ""
                while True:
                    kind, payload = self._read_frame(connection, wave_id)
                    if kind == FrameKind.STEP:
                        is_synchronized = False
                        self._replay_step(payload)
                    elif kind == FrameKind.CUT:
                        self.cut_id = cut_id = str(payload, "ascii")
                        digest = stepper.compute_digest()
                    elif kind == FrameKind.DIGEST and str(payload, "ascii") == digest:
                        is_synchronized = True
                        link.send(messages.ShadowSynchronized(wave_id, cut_id, stepper.step))
                    elif kind == FrameKind.DIGEST:
                        self._diverged_id = cut_id
                        reason = self._describe_divergence("state")
                        link.send(messages.ShadowStopped(wave_id, "diverged", reason, cut_id))
                        return False
                    else:
                        link.send(messages.ShadowStopped(wave_id, "ended", str(payload, "utf-8")))
                        return is_synchronized
            except _InterruptedError:
                pass
            except (OSError, CorruptDataError) as error:
                # After a switch the primary's node may close the stream before this node knows.
                if not is_synchronized:
                    link.send(messages.ShadowStopped(wave_id, "failed", str(error)))
        return is_synchronized

    def explain_divergence(self, piece: PieceReader) -> None:
        """Raise `StateMismatchError` if `piece` is from the cut at which this rank differed."""
        diverged_id, self._diverged_id = self._diverged_id, None
        is_fatal = self._stepper.specification.is_divergence_fatal
        if piece.header.label.checkpoint_id != diverged_id or not is_fatal:
            return
        encoded_state = self._stepper.encode_state()
        own_state = memoryview(bytearray(encoded_state.byte_count))
        encoded_state.write_to(own_state)
        if path := find_difference(piece.state, own_state):
            raise StateMismatchError(
                f"{self._describe_divergence(path)}. The original rank's state is saved"
            )

    def _describe_divergence(self, path: str) -> str:
        stepper = self._stepper
        return (
            f"rank {stepper.specification.rank} computed a different {path} when another node "
            f"repeated steps {self._first_step} to {stepper.step - 1} from the same state "
            "and messages. Either something that changes between steps is not in the state, "
            "or the step is not deterministic (uninitialised memory, a timer, unseeded random "
            "numbers)"
        )

    def _replay_step(self, log: memoryview) -> None:
        endpoint = self._link.endpoint
        endpoint.start_replay(LogReader(log).read_into)
        try:
            self._stepper.run_step()
            self._stepper.replayed_step_count += 1
        except (Exception, SystemExit) as error:
            # The primary finished this step, so the error is the shadow's own.
            raise CorruptDataError(f"a step failed in replay: {describe_failure(error)}") from None
        finally:
            self._link.is_in_step = False
            endpoint.stop_replay()

    def _read_frame(self, connection: socket.socket, wave_id: str) -> tuple[int, memoryview]:
        if not self._has_caught_up and self._stepper.step >= self._first_step + MIN_REPLAYED_STEPS:
            poller = select.poll()
            poller.register(connection, select.POLLIN)
            if not poller.poll(0):
                self._has_caught_up = True
                self._link.send(messages.ShadowCaughtUp(wave_id))
        kind, byte_count = HEADER.unpack(self._read(connection, HEADER.size))
        return kind, self._read(connection, byte_count)

    def _read(self, connection: socket.socket, byte_count: int) -> memoryview:
        link = self._link
        if byte_count > len(self._payload):
            self._payload = memoryview(bytearray(byte_count))
        rest = self._payload[:byte_count]
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        poller.register(link.control_descriptor, select.POLLIN)
        while rest:
            if link.load_request or link.shadow_request or not link.is_held:
                raise _InterruptedError
            link.words[IS_WAITING] = 1
            ready = dict(poller.poll())
            link.words[IS_WAITING] = 0
            if link.control_descriptor in ready:
                link.handle_control()
            elif received_count := connection.recv_into(rest):
                rest = rest[received_count:]
            else:
                raise ConnectionResetError("the primary's node closed the stream")
        return self._payload[:byte_count]
