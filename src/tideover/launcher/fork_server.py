"""The process that forks agents, and that cleans up after the launcher however that ends.

It is single-threaded and has imported the agent's modules, so a node starts in milliseconds and
shares those pages with all others. Its memory holds neither the token nor a credential.
"""

import contextlib
import gc
import os
import select
import shutil
import signal
import socket
import sys
import tempfile
import traceback
from typing import BinaryIO, NoReturn

import msgspec
import psutil
from msgspec.structs import replace

from tideover.agent.main import preload_modules, run_agent
from tideover.agent.sandboxes.fork_server import fork_server_process, preload_server
from tideover.errors import TideoverError
from tideover.launcher.fork_messages import (
    MAX_MESSAGE_BYTES,
    AgentSetup,
    ForkServerSettings,
    NodeForked,
    NodeReaped,
    StartFailed,
    StartNode,
)
from tideover.launcher.helper_process import connect_to_launcher
from tideover.support.libc import adopt_orphans
from tideover.support.notice_signals import NOTICE_SIGNALS

_HANDLED_SIGNALS = (signal.SIGCHLD, signal.SIGINT, *NOTICE_SIGNALS)


def _fork_session() -> int:
    """Like `os.fork`, but both processes return once the child leads a session and its group.

    With autogroups (see sched(7)) each session has one weight. In a common session all agents
    together would get the CPU time of a single rank.
    """
    reader, writer = socket.socketpair()
    with reader:
        with writer:
            if (pid := os.fork()) == 0:
                os.setsid()
        if pid:
            reader.recv(1)
    return pid


class ForkServer:
    """Serves `StartNode` requests until the launcher closes the socket."""

    def __init__(self, control: socket.socket, settings: ForkServerSettings) -> None:
        self._control = control
        self._settings = settings
        self._node_ids: dict[int, str] = {}
        self._directories: list[str] = []
        self._wakeup_reader, self._wakeup_writer = socket.socketpair()

    def run(self) -> None:
        """Serve, then kill every descendant and delete the nodes' directories."""
        # The ranks of a dead agent become children of this process, which can then reap them.
        adopt_orphans()
        self._wakeup_writer.setblocking(False)
        signal.set_wakeup_fd(self._wakeup_writer.fileno(), warn_on_full_buffer=False)
        for signal_number in _HANDLED_SIGNALS:
            signal.signal(signal_number, lambda *_: None)
        try:
            with contextlib.suppress(ConnectionError):
                self._serve()
        finally:
            self._kill_descendants()
            for directory in self._directories:
                shutil.rmtree(directory, ignore_errors=True)

    def _serve(self) -> None:
        settings = self._settings
        try:
            for parent in filter(None, (settings.work_directory, settings.cache_directory)):
                os.makedirs(parent, exist_ok=True)
                self._directories.append(tempfile.mkdtemp(prefix="tideover-nodes-", dir=parent))
            preload_modules()
            if settings.shares_sandbox_code:
                preload_server()
        except (OSError, TideoverError) as error:
            self._send(StartFailed(f"cannot prepare the nodes: {error}"))
            return
        gc.freeze()
        while True:
            readable, _, _ = select.select([self._control, self._wakeup_reader], [], [])
            if self._wakeup_reader in readable:
                self._wakeup_reader.recv(4096)
                self._reap_children()
            if self._control in readable:
                data, descriptors, _, _ = socket.recv_fds(self._control, MAX_MESSAGE_BYTES, 2)
                if not data:
                    return
                request = msgspec.msgpack.decode(data, type=StartNode)
                with (
                    socket.socket(fileno=descriptors[0]) as supervisor,
                    open(descriptors[1], "rb", buffering=0) as setup_file,
                ):
                    self._start_node(request, supervisor, setup_file)

    def _start_node(
        self, request: StartNode, supervisor: socket.socket, setup_file: BinaryIO
    ) -> None:
        directories = tuple(os.path.join(root, request.node_id) for root in self._directories)
        sys.stderr.flush()
        try:
            for directory in directories:
                os.mkdir(directory, 0o700)
            pid = _fork_session()
        except OSError as error:
            self._send(StartFailed(f"cannot start {request.node_id}: {error}"))
            return
        if pid == 0:
            self._run_child(request, directories, supervisor, setup_file)
        self._node_ids[pid] = request.node_id
        self._send(NodeForked(request.node_id, pid, directories))

    def _run_child(
        self,
        request: StartNode,
        directories: tuple[str, ...],
        supervisor: socket.socket,
        setup_file: BinaryIO,
    ) -> NoReturn:
        exit_code = 1
        try:
            signal.set_wakeup_fd(-1)
            for signal_number in _HANDLED_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            for inherited in (self._control, self._wakeup_reader, self._wakeup_writer):
                inherited.close()
            supervisor.set_inheritable(False)
            if self._settings.shares_sandbox_code:
                fork_server_process()
            with setup_file:  # All agents share its offset.
                descriptor = setup_file.fileno()
                data = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
            setup = msgspec.msgpack.decode(data, type=AgentSetup)
            os.environb.update(setup.credentials)
            settings = replace(
                setup.template,
                node_id=request.node_id,
                is_local_node=True,
                failure_domain=request.failure_domain,
                work_directory=directories[0],
                cache_directory=self._settings.cache_directory and directories[1],
            )
            exit_code = run_agent(settings, supervisor)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            # An unreaped agent reserves its group's id, so the signal cannot reach another group.
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                node_id = self._node_ids.pop(child.si_pid, None)
                if node_id:
                    os.killpg(child.si_pid, signal.SIGKILL)
                _, wait_status = os.waitpid(child.si_pid, 0)
                if node_id:
                    self._send(NodeReaped(node_id, os.waitstatus_to_exitcode(wait_status)))

    def _kill_descendants(self) -> None:
        for pid in self._node_ids:
            os.killpg(pid, signal.SIGKILL)
        # Each round adopts the orphans of the last one, including those that left their group.
        while children := psutil.Process().children():
            for child in children:
                os.kill(child.pid, signal.SIGKILL)
            for child in children:
                os.waitpid(child.pid, 0)

    def _send(self, message: NodeForked | NodeReaped | StartFailed) -> None:
        self._control.send(msgspec.msgpack.encode(message))


if __name__ == "__main__":
    ForkServer(*connect_to_launcher(ForkServerSettings)).run()
