"""Starts ranks by forking a process that has the libraries imported and no thread running."""

import contextlib
import ctypes
import gc
import itertools
import os
import select
import signal
import socket
import traceback
import weakref
from collections.abc import Callable, Sequence
from typing import NoReturn

import msgspec

from tideover.agent.ranks.rank_signals import (
    discard_stop_signals,
    filter_own_handler,
    record_node_signal,
)
from tideover.agent.ranks.remaining_processes import RemainingProcesses
from tideover.agent.ranks.standard_error import ErrorPipe
from tideover.agent.startup.program import Program
from tideover.agent.supervisor_messages import ErrorTextPrinted
from tideover.compiled.image.driver import ImageDriver
from tideover.job_token import erase_environment_token
from tideover.notice_signals import ignore_scheduler_signals
from tideover.rank.compiled.driver import Driver
from tideover.rank.compiled.model_process import signal_on_activity
from tideover.rank.files.monitor import run_monitor
from tideover.rank.main import run_rank
from tideover.rank.messages import RankSpecification
from tideover.rank.standard_output import STDOUT_DESCRIPTOR
from tideover.rank.stop_signals import ignore_stop_signals
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair, receive_message, send_message
from tideover.system_calls import adopt_orphans

_PR_SET_PDEATHSIG = 1
_STDERR_DESCRIPTOR = 2
_EXIT_POLL_MILLISECONDS = 100


class _Spawn(msgspec.Struct, tag=True):
    process_id: int
    specification: RankSpecification


class _Signal(msgspec.Struct, tag=True):
    process_id: int
    signal_number: int


class _Exited(msgspec.Struct):
    process_id: int
    exit_code: int


def start_fork_server(program: Program, *, has_own_group: bool) -> socket.socket:
    """Fork the server and return the agent's end of its channel. Call before any thread starts.

    With `has_own_group`, a signal to the agent's process group, such as a terminal's Ctrl-C, does
    not reach the ranks' child processes.
    """
    agent_end, server_end = create_socket_pair()
    if os.fork() == 0:
        try:
            if has_own_group:
                os.setpgid(0, 0)
            _detach_from_agent(server_end)
            _serve(server_end, _start_file_monitor(server_end, program), program)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)
    server_end.close()
    return agent_end


class ForkServer:
    """The agent's side. Processes are named by a counter, since a pid can be reused."""

    def __init__(
        self,
        connection: socket.socket,
        handle_end: Callable[[], None],
        print_error_text: Callable[[ErrorTextPrinted], None],
    ) -> None:
        self.print_error_text = print_error_text
        decoder = msgspec.msgpack.Decoder(_Exited)
        self._channel = AsyncChannel(connection, decoder, self._handle_exit, handle_end)
        self._process_ids = itertools.count()
        self._exit_handlers: dict[int, Callable[[int], None]] = {}

    def spawn(
        self,
        specification: RankSpecification,
        descriptors: Sequence[int],
        handle_exit: Callable[[int], None],
    ) -> int:
        """Start a rank. `handle_exit` gets its exit code, or its signal's number negated.

        The last of `descriptors` becomes its standard output.
        """
        process_id, rank = next(self._process_ids), specification.rank
        pipe = ErrorPipe(lambda text: self.print_error_text(ErrorTextPrinted(rank, text)))

        def finish(exit_code: int) -> None:
            pipe.read_available()
            handle_exit(exit_code)

        self._exit_handlers[process_id] = finish
        self._channel.send(_Spawn(process_id, specification), [*descriptors, pipe.write_descriptor])
        os.close(pipe.write_descriptor)
        return process_id

    def send_signal(self, process_id: int, signal_number: int) -> None:
        """Signal a rank, unless it has exited."""
        self._channel.send(_Signal(process_id, signal_number))

    def _handle_exit(self, message: _Exited) -> None:
        self._exit_handlers.pop(message.process_id)(message.exit_code)


def _start_file_monitor(connection: socket.socket, program: Program) -> socket.socket:
    """Become the monitor, and return its channel in a child, which ends if the monitor does."""
    monitor_end, rank_end = create_socket_pair()
    if server_pid := os.fork():
        connection.close()
        rank_end.close()
        if os.getpgrp() == os.getpid():
            _kill_group_at_exit()
        script_directories = [] if program.is_module else [os.path.dirname(program.target)]
        input_files = program.model.input_files if program.model else ()
        run_monitor(monitor_end, [*script_directories, *program.arguments, *input_files])
        os.waitpid(server_pid, 0)
        os._exit(0)
    _die_with_parent()
    monitor_end.close()
    return rank_end


def _serve(connection: socket.socket, file_monitor: socket.socket, program: Program) -> NoReturn:
    decoder: msgspec.msgpack.Decoder[_Spawn | _Signal] = msgspec.msgpack.Decoder(_Spawn | _Signal)
    wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    poller.register(wakeup_reader, select.POLLIN)
    process_ids: dict[int, int] = {}
    remaining: dict[int, RemainingProcesses] = {}
    exited_ids: set[int] = set()  # Ranks that exited with code 0, and are not reported yet.
    adopt_orphans()
    record_node_signal()

    def report_exit(process_id: int, exit_code: int) -> None:
        exited_ids.discard(process_id)
        del remaining[process_id]
        send_message(connection, _Exited(process_id, exit_code))

    while True:
        ready = dict(poller.poll(_EXIT_POLL_MILLISECONDS if exited_ids else None))
        try:
            if wakeup_reader in ready:
                os.read(wakeup_reader, 4096)
                for pid, exit_code in _reap_children():
                    if pid in process_ids and exit_code:
                        report_exit(process_ids.pop(pid), exit_code)
                    elif pid in process_ids:
                        exited_ids.add(process_ids.pop(pid))
            for process_id in list(exited_ids):
                if (final_code := remaining[process_id].get_exit_code()) is not None:
                    report_exit(process_id, final_code)
            if connection.fileno() not in ready:
                continue
            message, descriptors = receive_message(connection, decoder)
            is_kill = isinstance(message, _Signal) and message.signal_number == signal.SIGKILL
            if is_kill and message.process_id in exited_ids:
                report_exit(message.process_id, -signal.SIGKILL)
        except (EOFError, ConnectionError):
            os._exit(0)
        if isinstance(message, _Spawn):
            specification = message.specification
            remaining[message.process_id] = RemainingProcesses(specification, process_ids.keys())
        if isinstance(message, _Signal):
            for pid, process_id in process_ids.items():
                if process_id == message.process_id:
                    os.kill(pid, message.signal_number)
        elif pid := os.fork():
            process_ids[pid] = message.process_id
            for descriptor in descriptors:
                os.close(descriptor)
        else:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            connection.close()
            os.close(wakeup_reader)
            os.close(wakeup_writer)
            for standard_descriptor in (_STDERR_DESCRIPTOR, STDOUT_DESCRIPTOR):
                os.dup2(descriptors[-1], standard_descriptor)
                os.close(descriptors.pop())
            _die_with_parent()
            discard_stop_signals()
            if program.model:
                command = [program.target, *program.arguments]
                driver_type = ImageDriver if program.model.uses_images else Driver
                driver_type(
                    message.specification, descriptors, file_monitor, command, program.model
                ).run()
            filter_own_handler()
            run_rank(
                message.specification,
                descriptors,
                file_monitor,
                program.target,
                program.is_module,
                program.arguments,
            )


def _reap_children() -> list[tuple[int, int]]:
    """Return the pid and exit code of each child that has exited."""
    exits = []
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            exits.append((result[0], os.waitstatus_to_exitcode(result[1])))
    return exits


def _detach_from_agent(connection: socket.socket) -> None:
    """Drop the agent's descriptors, signal handling and clean-up, and its token."""
    erase_environment_token()
    _die_with_parent()
    signal.set_wakeup_fd(-1)
    ignore_stop_signals()
    ignore_scheduler_signals()
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    # The numbers stay taken, since objects of the agent still believe that they own them.
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        path = f"/proc/self/fd/{descriptor}"
        is_socket = os.path.islink(path) and os.readlink(path).startswith(("socket:", "pipe:"))
        if descriptor == 0 or (is_socket and descriptor > 2 and descriptor != connection.fileno()):
            os.dup2(null_descriptor, descriptor, inheritable=descriptor == 0)
    os.close(null_descriptor)
    for finalizer in list(weakref.finalize._registry):  # type: ignore[attr-defined]
        finalizer.atexit = False
    gc.freeze()


def _die_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _kill_group_at_exit() -> None:
    """Have the kernel kill this process's group at its death, as a launcher does for its nodes.

    Whichever end of the pipe closes first triggers the other's signal.
    """
    for descriptor in os.pipe():
        signal_on_activity(descriptor, -os.getpid(), signal.SIGKILL)
