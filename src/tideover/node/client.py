"""What a command can learn about a job from its coordinator and from the store."""

import asyncio
import time

import msgspec
from msgspec.structs import replace

from tideover.errors import ConfigurationError
from tideover.node.handshake import Credentials
from tideover.node.network import Network
from tideover.node.requests import StatusRequest
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Leader
from tideover.protocol.status import JobStatus
from tideover.store import heartbeats
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog

QUERY_TIMEOUT_SECONDS = 2.0

_decoder: msgspec.msgpack.Decoder[JobStatus | None] = msgspec.msgpack.Decoder(JobStatus | None)


def query_status(store: Store, token: str) -> JobStatus | None:
    """Ask the recorded coordinator. Return None if it does not answer as one."""
    log = CommitLog(store)
    job, tail = log.read_job(), log.read_tail()
    if job is None or tail is None or tail.leader is None or tail.outcome is not None:
        return None
    try:
        return _call_leader(tail.leader, Credentials(job.job_id, token))
    except OSError:
        return None


def read_stored_status(store: Store) -> JobStatus:
    """Return the status by the commit log, with the details that a coordinator wrote last."""
    tail = CommitLog(store).read_tail()
    if tail is None:
        raise ConfigurationError("the store holds no such job")
    newest, stored = tail.newest_commit, tail.newest_store_commit
    committed_step = newest.step if newest else 0
    status = replace(
        heartbeats.read_status(store) or JobStatus(state="starting"),
        committed_step=committed_step,
        store_step=stored.step if stored else 0,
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
        step=max(status.step, committed_step),
        message="no coordinator answers; the nodes are as last reported",
    )


def is_job_running(store: Store, token: str, parameters: Parameters) -> bool:
    """Return whether any node of the job is alive. May take a few heartbeat periods."""
    log = CommitLog(store)
    job, tail = log.read_job(), log.read_tail()
    if job is None or tail is None or tail.leader is None or tail.outcome is not None:
        return False
    try:
        _call_leader(tail.leader, Credentials(job.job_id, token))
    except ConfigurationError:
        return True  # It is alive, with another token.
    except OSError:
        # Nodes that have lost their coordinator write heartbeats, as does one that is cut off.
        before = heartbeats.read_heartbeats(store, heartbeats.list_heartbeat_writers(store))
        time.sleep(2 * parameters.heartbeat_seconds)
        after = heartbeats.read_heartbeats(store, heartbeats.list_heartbeat_writers(store))
        return not set(after) <= set(before) or log.read_tail() != tail
    return True


def _call_leader(leader: Leader, credentials: Credentials) -> JobStatus | None:
    async def call() -> JobStatus | None:
        network = Network(credentials, QUERY_TIMEOUT_SECONDS)
        return await network.call(leader.node_id, leader.address, StatusRequest(), _decoder)

    return asyncio.run(call())
