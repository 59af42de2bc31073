"""Runs a function on forked ranks, with a minimal host on loopback TCP."""

import faulthandler
import gc
import multiprocessing
import multiprocessing.connection
import os
import signal
import socket
import struct
import time
import traceback

from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.mpi.install import install_mpi4py
from tideover.transport.shared_memory import GroupChannels

RANK = struct.Struct("<i")


class LoopbackHost:
    """Connects ranks directly. The control descriptor is the rank's listening socket."""

    def __init__(self, rank, size, group_size, listeners, channels, barrier):
        self.rank = rank
        self.listeners = listeners
        self.channels = channels  # By generation, then by group.
        self.barrier = barrier
        self.control_descriptor = listeners[rank].fileno()
        self.connection_count = 0
        self.endpoint = MpiEndpoint(rank, size, group_size, self)

    def attach(self, generation):
        # A rank that is still in the previous generation would accept a connection and drop it.
        self.barrier.wait()
        self.endpoint.attach(self.channels[generation][self.rank // self.endpoint.group_size])

    def handle_control(self):
        connection, _ = self.listeners[self.rank].accept()
        (peer_rank,) = RANK.unpack(connection.recv(RANK.size, socket.MSG_WAITALL))
        self.add_connection(peer_rank, connection)

    def request_connection(self, peer_rank):
        connection = socket.create_connection(self.listeners[peer_rank].getsockname())
        connection.sendall(RANK.pack(self.rank))
        self.add_connection(peer_rank, connection)

    def add_connection(self, peer_rank, connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection_count += 1
        self.endpoint.add_connection(peer_rank, connection)

    def report_link_lost(self, peer_rank):
        """Ranks exit only after every result has been collected, so this needs no action."""

    def report_blocked(self, description):
        """The timeout of `run_ranks` ends a deadlock."""


class RankError(Exception):
    """The traceback of the first rank that raised."""


def run_ranks(function, size, group_size, generation_count=1, timeout_seconds=120):
    """Return each rank's `function(comm, host)`. It starts attached and in set-up."""
    context = multiprocessing.get_context("fork")
    # Not 127.0.0.1, where the agents of other tests probe the ports of their dead peers.
    listeners = [socket.create_server(("127.0.0.2", 0)) for _ in range(size)]
    channels = [
        [GroupChannels.create(group_size) for _ in range(0, size, group_size)]
        for _ in range(generation_count)
    ]
    barrier = context.Barrier(size)
    pipes = [context.Pipe() for _ in range(size)]

    def run_rank(rank):
        gc.freeze()  # The finalizers of earlier tests' garbage can wait for threads of the parent.
        faulthandler.register(signal.SIGQUIT, file=2)
        pipe = pipes[rank][1]
        try:
            host = LoopbackHost(rank, size, group_size, listeners, channels, barrier)
            comm = install_mpi4py(host.endpoint)
            host.attach(0)
            host.endpoint.begin_step(-1)
            result = function(comm, host)
            host.endpoint.end_step()
            pipe.send((result, None))
        except BaseException:
            pipe.send((None, f"rank {rank}: {traceback.format_exc()}"))
        pipe.poll(timeout_seconds)  # Keep the sockets open until the parent ends this process.
        os._exit(0)

    processes = [context.Process(target=run_rank, args=(rank,)) for rank in range(size)]
    results = {}
    try:
        for process, (_, child_pipe) in zip(processes, pipes, strict=True):
            process.start()
            child_pipe.close()
        pending = {pipe: rank for rank, (pipe, _) in enumerate(pipes)}
        while pending:
            ready = multiprocessing.connection.wait(pending, timeout_seconds)
            if not ready:
                for rank in pending.values():
                    os.kill(processes[rank].pid, signal.SIGQUIT)
                    time.sleep(0.2)  # It prints its stack.
                raise TimeoutError(f"Ranks {sorted(pending.values())} did not finish.")
            for pipe in ready:
                results[pending.pop(pipe)], error = pipe.recv()
                if error is not None:
                    raise RankError(error)
    finally:
        for process in processes:
            if process.pid is not None:
                process.kill()
                process.join()
        for resource in [*listeners, *(item for items in channels + pipes for item in items)]:
            resource.close()
    return [results[rank] for rank in range(size)]
