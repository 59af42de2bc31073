"""The process that forks a node's keepers, and that holds the retainers between two sandboxes.

It has imported the modules of the supervisor and of the file server, so a sandbox starts without
a new interpreter. Its memory has never held the job's token.
"""

import contextlib
import functools
import gc
import os
import selectors
import signal
import socket
from dataclasses import dataclass, field
from typing import NoReturn

import msgspec

from tideover.mpi.hosting.loader import read_engine_image
from tideover.paging.library import read_library_code
from tideover.sandbox import confinement
from tideover.sandbox.retainers import RetainerFactory, RetainerPool
from tideover.sandbox.sandbox import (
    NODE_SIGNALS,
    STOP_SIGNAL,
    RetainerAccess,
    raise_descriptor_limit,
)
from tideover.supervisor import fork_messages as messages
from tideover.supervisor.startup import run_group
from tideover.supervisor.warm_up import fill_caches
from tideover.support.channel import create_socket_pair, receive_message, send_message
from tideover.support.libc import open_process_descriptor
from tideover.support.limits import print_failure
from tideover.tracing.tracer import Exited, Tracer

_decoder: msgspec.msgpack.Decoder[messages.Request] = msgspec.msgpack.Decoder(messages.Request)


@dataclass
class _Keeper:
    """`status` leads to the agent, and `retainer_channel` to the keeper's supervisor."""

    instance: "_Instance"
    status: socket.socket
    retainer_channel: socket.socket


@dataclass
class _Instance:
    """Only the first of `keepers` is served, so no two sandboxes share an address space."""

    retainers: RetainerPool
    keepers: list[_Keeper] = field(default_factory=list)


def load_shared_state() -> None:
    """Do at once what each server would do for itself, in a process that forks many."""
    read_engine_image()
    read_library_code()
    for _ in fill_caches():
        pass


class ForkServer:
    """Serves the agent on `channel`. All keepers and retainers end with this process."""

    def __init__(self, channel: socket.socket) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, (*NODE_SIGNALS, STOP_SIGNAL))
        raise_descriptor_limit()
        self._channel = channel
        self._tracer = Tracer(lambda *_: None)
        self._factory = RetainerFactory(self._tracer)
        self._instances: dict[str, _Instance] = {}
        self._keepers: dict[int, _Keeper] = {}
        self._selector: selectors.BaseSelector = selectors.PollSelector()
        self._selector.register(channel, selectors.EVENT_READ, self._handle_request)
        self._selector.register(self._tracer, selectors.EVENT_READ, self._handle_exits)

    def serve(self, *, has_filled_caches: bool = False) -> NoReturn:
        """Serve until the agent has gone."""
        read_engine_image()
        read_library_code()
        gc.freeze()
        cache_steps = iter(()) if has_filled_caches else fill_caches()
        while True:
            ready = self._selector.select(0)
            pools = (instance.retainers for instance in self._instances.values())
            if not (
                ready or any(pool.continue_survey() for pool in pools) or next(cache_steps, False)
            ):
                ready = self._selector.select()
            for key, _ in ready[:1]:  # A handler may unregister another one that is ready.
                key.data()

    def _handle_request(self) -> None:
        try:
            request, descriptors = receive_message(self._channel, _decoder)
        except EOFError:
            os._exit(0)
        if isinstance(request, messages.StartKeeper):
            channel, status = (socket.socket(fileno=item) for item in descriptors)
            with channel:
                self._start_keeper(request.instance_id, channel, status)
        elif instance := self._instances.pop(request.instance_id, None):
            instance.retainers.close()

    def _start_keeper(
        self, instance_id: str, channel: socket.socket, status: socket.socket
    ) -> None:
        if instance_id not in self._instances:
            self._instances[instance_id] = _Instance(RetainerPool(self._factory))
        server_end, supervisor_end = create_socket_pair()
        if (pid := os.fork()) == 0:
            self._run_keeper(channel, supervisor_end)
        supervisor_end.close()
        self._tracer.watch_child(pid)
        keeper = self._keepers[pid] = _Keeper(self._instances[instance_id], status, server_end)
        keeper.instance.keepers.append(keeper)
        self._serve_first_keeper(keeper.instance)
        descriptor = open_process_descriptor(pid)
        with contextlib.suppress(ConnectionError):
            send_message(status, messages.KeeperStarted(), [descriptor])
        os.close(descriptor)

    def _run_keeper(self, channel: socket.socket, retainer_channel: socket.socket) -> NoReturn:
        try:
            user_namespace = self._factory.user_namespace
            descriptors = (channel.fileno(), retainer_channel.fileno(), user_namespace)
            confinement.close_other_descriptors(item for item in descriptors if item is not None)
            run_group(channel, RetainerAccess(retainer_channel, self._factory))
        except BaseException as error:
            print_failure("a sandbox", error)
        finally:
            os._exit(1)

    def _serve_first_keeper(self, instance: _Instance) -> None:
        if instance.keepers and (channel := instance.keepers[0].retainer_channel).fileno() >= 0:
            with contextlib.suppress(KeyError):  # It is registered already.
                handler = functools.partial(self._serve_retainers, instance.keepers[0])
                self._selector.register(channel, selectors.EVENT_READ, handler)

    def _serve_retainers(self, keeper: _Keeper) -> None:
        try:
            keeper.instance.retainers.serve_request(keeper.retainer_channel)
        except (EOFError, ConnectionError):
            self._close_retainer_channel(keeper)

    def _close_retainer_channel(self, keeper: _Keeper) -> None:
        with contextlib.suppress(KeyError, ValueError):  # It is not registered, or is closed.
            self._selector.unregister(keeper.retainer_channel)
        keeper.retainer_channel.close()

    def _handle_exits(self) -> None:
        for event in self._tracer.handle_events():
            if isinstance(event, Exited) and (keeper := self._keepers.pop(event.pid, None)):
                exit_code = os.waitstatus_to_exitcode(event.wait_status)
                with keeper.status, contextlib.suppress(ConnectionError):
                    send_message(keeper.status, messages.KeeperExited(exit_code))
                self._close_retainer_channel(keeper)
                if keeper is keeper.instance.keepers[0]:
                    keeper.instance.retainers.start_survey()
                keeper.instance.keepers.remove(keeper)
                self._serve_first_keeper(keeper.instance)
