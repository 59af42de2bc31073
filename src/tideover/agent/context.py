"""What all parts of the agent's driver share."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar

from tideover.agent.cache.arrivals import Arrival
from tideover.agent.cache.bundles import BundleCache
from tideover.agent.cache.send_control import SendControl
from tideover.agent.files.settings import create_server_settings
from tideover.agent.settings import NodeSettings
from tideover.connections.network import Network
from tideover.errors import ProgramError, StoreError
from tideover.filesystem.agent_messages import ChunkFound
from tideover.filesystem.settings import FileServerSettings
from tideover.protocol import events, history
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Route
from tideover.store.base import RejectedRequestError, Store
from tideover.store.keys import InvalidKeyError, KeyTooLongError
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import Tasks, run_in_thread
from tideover.support.ticks import Ticker

Result = TypeVar("Result")

STORE_PROBLEM_INTERVAL_SECONDS = 60.0


class RunningFileServer(Protocol):
    """What the repair of a chunk needs of a `FileService`."""

    async def find_chunk(self, digest: bytes) -> ChunkFound: ...

    def list_routes(self) -> list[Route]: ...

    def report_crash(self, message: str) -> None: ...


@dataclass
class NodeContext:
    """The services of one agent.

    Attributes:
        ticker: Times periodic work, which is rarer while the node is idle.
        submit: Passes an event to the state machines.
        record: Adds an entry to the event log.
        save_events: Returns when the entries so far would outlast the loss of this node.
        wait_for_lines: Likewise for the ranks' lines, if a launcher prints them.
        save_lines: Returns when no commit can precede those lines. Its argument is `is_switch`.
        is_text_behind: Returns whether the ranks must not print more for now.
        has_evidence_ended: Returns whether no node uploads that group's files of a failed run.
        outbound: The cap on the node's link for bytes sent; `inbound` for bytes received.
        arrivals: The running fetches from peers.
        received_bytes: About how many bytes of pieces have arrived from peers.
        store_rejection: Why the store refuses this node's requests, until one of them succeeds.
        store_failure_counts: The failures in a row of each store request that is under way.
    """

    settings: NodeSettings
    job_id: str
    store: Store
    network: Network
    cache: BundleCache
    tasks: Tasks
    ticker: Ticker
    submit: Callable[[events.Event], None]
    record: Callable[[history.Entry], None]
    save_events: Callable[[], Awaitable[None]]
    wait_for_lines: Callable[[], Awaitable[None]]
    save_lines: Callable[[bool], Coroutine[Any, Any, None]]
    outbound: TokenBucket
    inbound: TokenBucket
    is_text_behind: Callable[[], bool] = lambda: False
    has_evidence_ended: Callable[[int], bool] = lambda _: False
    file_servers: set[RunningFileServer] = field(default_factory=set, init=False)
    arrivals: dict[BundleKey, Arrival] = field(default_factory=dict, init=False)
    received_bytes: int = field(default=0, init=False)
    store_failure_counts: dict[object, int] = field(default_factory=dict, init=False)
    store_rejection: str = field(default="", init=False)
    _store_problem_at: float = field(default=-math.inf, init=False)

    @functools.cached_property
    def send_control(self) -> SendControl:
        """Controls the streams on which this node sends bundles."""
        return SendControl(self.cache.cores, self.tasks)

    @functools.cached_property
    def server_settings(self) -> FileServerSettings:
        """Those of group 0's file server. The first access blocks, and is at the agent's start."""
        return create_server_settings(self.settings, self.job_id, 0)

    async def call_store(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Call a blocking function until it raises no `StoreError`. Nodes retry at random times.

        In a large job the delay doubles, since the retries of all nodes could overload the store.
        """
        call_id, failure_count, longest_seconds = object(), 0, 0.0
        delay_seconds = mean_seconds = self.settings.parameters.heartbeat_seconds
        while True:
            self.store_failure_counts[call_id] = failure_count
            start_time = time.monotonic()
            # An attempt that far outlasts all failed ones has got past their cause.
            timer = asyncio.get_running_loop().call_later(
                2 * (longest_seconds + mean_seconds), self.store_failure_counts.update, {call_id: 0}
            )
            try:
                return await run_in_thread(function, *arguments)
            except KeyTooLongError as error:
                raise ProgramError(f"the path of an output file is too long: {error}") from error
            except InvalidKeyError:
                raise  # No retry can succeed, so it fails the job.
            except StoreError as error:
                self.report_store_error(error)
                timer.cancel()
                longest_seconds = max(longest_seconds, time.monotonic() - start_time)
                await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.5))
                delay_seconds = min(2 * delay_seconds, self.settings.parameters.store_poll_seconds)
                failure_count += 1
            finally:
                timer.cancel()
                del self.store_failure_counts[call_id]

    def report_store_error(self, error: StoreError) -> None:
        """Tell the user, but not about every retry."""
        if isinstance(error, RejectedRequestError):
            self.store_rejection = str(error)
        if time.monotonic() - self._store_problem_at >= STORE_PROBLEM_INTERVAL_SECONDS:
            self._store_problem_at = time.monotonic()
            self.record(history.Problem(message=f"store request failed, retrying: {error}"))
