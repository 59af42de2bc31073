"""What a command can learn about a job from its nodes and from the store, and ask of them."""

import asyncio
import contextlib
import time
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from tideover.connections.handshake import Credentials
from tideover.connections.network import Network
from tideover.connections.requests import AnyRequest, StatusRequest
from tideover.errors import ConfigurationError, StoreError
from tideover.protocol.records import Record
from tideover.protocol.status import JobStatus
from tideover.store import heartbeats
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog

Answer = TypeVar("Answer")

QUERY_TIMEOUT_SECONDS = 2.0
# A few times the longest period with which a coordinator writes its status.
MAX_STATUS_AGE_SECONDS = 30.0
MAX_PROBED_NODE_COUNT = 8


class JobClient:
    """Reaches one job. Only requests to its nodes need `token`."""

    def __init__(self, store: Store, token: str | None) -> None:
        self.store = store
        self.log = CommitLog(store)
        job = self.log.read_job()
        if job is None:
            raise ConfigurationError("the store holds no such job")
        self.job = job
        self._token = token

    def read_tail(self) -> Record:
        """Return the last record of the commit log."""
        tail = self.log.read_tail()
        if tail is None:
            raise ConfigurationError("the job was deleted from the store")
        return tail

    def create_network(self) -> Network:
        """Return a command's network, which also reaches the nodes of an earlier release."""
        credentials = Credentials(self.job.job_id, self._token or "", oldest_server_version=1)
        return Network(credentials, QUERY_TIMEOUT_SECONDS)

    def call_node(
        self, node_id: str, address: str, request: AnyRequest, answer_type: type[Answer]
    ) -> Answer | None:
        """Return a node's answer. Raise `OSError` if there is none."""
        if self._token is None:
            raise ConfigurationError(
                "an unfinished job answers only with its token: set TIDEOVER_TOKEN or --token-file"
            )

        async def call() -> Answer | None:
            decoder = msgspec.msgpack.Decoder(answer_type | None)
            network = self.create_network()
            answer: Answer | None = await network.call(node_id, address, request, decoder)
            return answer

        return asyncio.run(call())

    def call_leader(
        self, tail: Record, request: AnyRequest, answer_type: type[Answer]
    ) -> Answer | None:
        """Ask the coordinator that `tail` names, or its successor. Return None if none answers."""
        if tail.leader is None or tail.outcome is not None:
            return None
        with contextlib.suppress(OSError):
            return self.call_node(tail.leader.node_id, tail.leader.address, request, answer_type)
        status = self._query_members(tail)
        for node in status.nodes if status else ():
            if node.is_coordinator:
                with contextlib.suppress(OSError):
                    return self.call_node(node.id, node.address, request, answer_type)
        return None

    def _query_members(self, tail: Record) -> JobStatus | None:
        """The log names a coordinator that has left while its successor cannot append."""
        try:
            members = list_known_nodes(self.store, tail)[1:]
        except StoreError:
            return None

        async def query_all() -> list[JobStatus | BaseException | None]:
            network, decoder = self.create_network(), msgspec.msgpack.Decoder(JobStatus | None)
            calls = (network.call(*member, StatusRequest(), decoder) for member in members)
            return await asyncio.gather(*calls, return_exceptions=True)

        answers = asyncio.run(query_all())
        return next((answer for answer in answers if isinstance(answer, JobStatus)), None)

    def query_status(self, tail: Record) -> JobStatus | None:
        """Return the status from the coordinator that `tail` names, if it answers."""
        return self.call_leader(tail, StatusRequest(), JobStatus)

    def read_status(self) -> JobStatus:
        """Return the coordinator's status, or else the store's."""
        tail = self.read_tail()
        if tail.leader is None or tail.outcome is not None:
            return self.read_stored_status(tail)
        try:
            leader = tail.leader
            status = self.call_node(leader.node_id, leader.address, StatusRequest(), JobStatus)
        except ConnectionError:  # The machine is reachable, and the coordinator is gone.
            status = None
        except OSError:
            status = self._read_recent_status()
        return status or self._query_members(tail) or self.read_stored_status(tail)

    def _read_recent_status(self) -> JobStatus | None:
        """A coordinator in another network cannot be asked, but keeps writing its status."""
        status = heartbeats.read_status(self.store)
        if status is None or time.time() - (status.reported_at or 0) > MAX_STATUS_AGE_SECONDS:
            return None
        return status

    def read_stored_status(self, tail: Record) -> JobStatus:
        """Return the status by `tail`, with the details that a coordinator wrote last."""
        newest, stored = tail.newest_commit, tail.newest_store_commit
        committed_step = newest.step if newest else 0
        status = replace(
            heartbeats.read_status(self.store) or JobStatus(state="starting"),
            committed_step=committed_step,
            store_step=stored.step if stored else 0,
            has_permanent_failure=tail.failure is not None and tail.failure.is_permanent,
        )
        if newest is not None and newest.is_final:
            status = replace(status, step_count=committed_step)
        if tail.outcome is not None:
            return replace(
                status,
                state=tail.outcome.state,
                message=tail.outcome.message,
                step=committed_step,
                seconds_at_risk=0.0,
                nodes=(),
            )
        if tail.leader is None:
            return status
        return replace(
            status,
            state="recovering",
            is_outdated=True,
            step=max(status.step, committed_step),
            message="no coordinator answers; the nodes are as last reported",
        )


def list_known_nodes(store: Store, tail: Record) -> list[tuple[str, str]]:
    """Return the id and the address of the leader and of some members, unless the run has ended."""
    if tail.leader is None or tail.outcome is not None:
        return []
    status = heartbeats.read_status(store)
    addresses = {tail.leader.node_id: tail.leader.address}
    addresses |= {node.id: node.address for node in (status.nodes if status else ())}
    return list(addresses.items())[:MAX_PROBED_NODE_COUNT]


def query_status(store: Store, token: str) -> JobStatus | None:
    """Ask the recorded coordinator. Return None if there is no job or it does not answer."""
    if CommitLog(store).read_job() is None:
        return None
    client = JobClient(store, token)
    return client.query_status(client.read_tail())


def read_stored_status(store: Store) -> JobStatus:
    """Return the status by the store alone."""
    client = JobClient(store, None)
    return client.read_stored_status(client.read_tail())
