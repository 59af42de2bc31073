"""The entry point of an agent process."""

import contextlib
import fcntl
import importlib
import os
import resource
import signal
import socket
import sys
import time
from types import ModuleType

import numpy as np
import uvloop

from tideover.errors import StoreError, TideoverError
from tideover.node.agent import Agent
from tideover.node.fork_server import start_fork_server
from tideover.node.framing import encode_frame
from tideover.node.program import Program, list_imported_packages
from tideover.node.registration import describe_job, register_job
from tideover.node.settings import NodeSettings
from tideover.node.supervisor_messages import AgentFailed
from tideover.protocol.records import JobDescription, Outcome
from tideover.store.base import Store
from tideover.store.location import open_store

# Slow to import, and known to start no thread and open no device when they are imported.
FORK_SAFE_PACKAGES = ("numba", "scipy")
DESCRIPTOR_TABLE_SIZE = 16384

EXIT_FAILED = 1
EXIT_NOT_FINISHED = 75  # EX_TEMPFAIL: the job was stopped, or goes on without this node.


def preload_modules(program: Program) -> None:
    """Import the slow libraries that the program uses, so that its ranks need not."""
    packages = list_imported_packages(program)
    for package in FORK_SAFE_PACKAGES:
        if package in packages:
            with contextlib.suppress(ImportError):  # The ranks report it with a traceback.
                module = importlib.import_module(package)
                if package == "numba":
                    _initialize_numba(module)


def _initialize_numba(numba: ModuleType) -> None:
    """Load numba's registries and runtime, which otherwise delays each rank's first call by 0.5 s.

    Only parallel functions start numba's threads.
    """
    numba.njit(lambda array: array[0])(np.zeros(1))


def run_agent(settings: NodeSettings, supervisor: socket.socket | None) -> int:
    """Run one node in this process, which must have no other thread. Return the exit code."""
    # A notice that comes before the agent can handle it stays pending.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    _grow_descriptor_table(min(hard_limit, DESCRIPTOR_TABLE_SIZE))
    try:
        if supervisor is None:
            preload_modules(settings.program)
        fork_connection = start_fork_server(settings.program, has_own_group=supervisor is None)
        store, job = _join_job(settings, is_supervised=supervisor is not None)

        async def serve() -> Outcome | None:
            return await Agent(settings, job, store, fork_connection, supervisor).run()

        outcome = uvloop.run(serve())
    except TideoverError as error:
        if supervisor is None:
            raise
        supervisor.sendall(encode_frame(AgentFailed(str(error))))
        return EXIT_FAILED
    if outcome is None or outcome.state == "stopped":
        return EXIT_NOT_FINISHED
    if outcome.state == "failed" and supervisor is None:
        print(f"tideover: the job failed: {outcome.message}", file=sys.stderr)
    return 0 if outcome.state == "finished" else EXIT_FAILED


def _grow_descriptor_table(size: int) -> None:
    """Once there are threads, each doubling of the table blocks for an RCU grace period."""
    with open(os.devnull, "rb") as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, size - 1))


def _join_job(settings: NodeSettings, *, is_supervised: bool) -> tuple[Store, JobDescription]:
    """Wait for the store: a node that boots during an outage joins after it."""
    proposed = describe_job(settings)
    has_reported = is_supervised
    while True:
        try:
            store = open_store(
                settings.store_location, settings.job_name, settings.token, create=not is_supervised
            )
            return store, register_job(store, proposed)
        except StoreError as error:
            if not has_reported:
                print(f"tideover: waiting for the store: {error}", file=sys.stderr, flush=True)
            has_reported = True
            time.sleep(settings.parameters.heartbeat_seconds)
