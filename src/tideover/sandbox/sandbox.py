"""Starts the processes of a sandbox, and ends all of them when one is lost.

    keeper: the process that calls `enter_sandbox`
     +- file server: in the host's namespaces
     +- name service: likewise, if the host has one
     +- supervisor: pid 1 of the ranks' namespaces

The keeper also holds the FUSE connection. So after the file server's death the ranks only wait,
and none can see an error, ignore it, and report success.
"""

import contextlib
import functools
import os
import resource
import select
import signal
import socket
import sys
import traceback
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, NoReturn

from tideover.errors import ConfigurationError, ProgramError
from tideover.filesystem.device import FuseDescriptors
from tideover.image.records import Clocks
from tideover.sandbox import allowlist, confinement, isolation, mounts, name_service, namespaces
from tideover.sandbox.retainer_client import RetainerClient
from tideover.sandbox.retainers import RetainerFactory
from tideover.sandbox.settings import SAVED_DIRECTORIES, SandboxSettings, is_below_any
from tideover.sandbox.thread_filter import create_lock_filter, create_thread_filter
from tideover.support.channel import send_descriptors
from tideover.support.libc import Call, call_kernel, open_signal_descriptor
from tideover.tracing.arch import Registers
from tideover.tracing.tracer import Tracer
from tideover.tracing.virtual_cpu import VirtualCpu

# Ends the sandbox. Unlike with SIGKILL, the keeper exits only after all other processes.
STOP_SIGNAL = signal.SIGRTMAX

# A scheduler or a shutdown sends these to every process of a node, and the agent acts on them.
NODE_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2)
_PR_SET_PDEATHSIG = 1
_DESCRIPTOR_LIMIT = 1 << 16
_CLIENT_TYPE = socket.SOCK_SEQPACKET | socket.SOCK_CLOEXEC  # Of the MPI client's socket.
# A rank that sees the connection end may print errors, but one that waits for a reply needs that.
_EXIT_TIMEOUT_MS = 100


class RetainerAccess(NamedTuple):
    """The channel that a `RetainerPool` serves, and a forked copy of that pool's factory."""

    channel: socket.socket
    factory: RetainerFactory


class Sandbox:
    """The supervisor's handle.

    Attributes:
        saved_directories: The private tmpfs mounts, which belong to an image.
        file_digests: For `ImageContext`, with those of the node's earlier sandboxes.
        retainers: Creates processes in retained address spaces, if the sandbox has retainers.
        prepare_attachment: Gets each restored thread that creates a socket like the MPI client's.
    """

    def __init__(
        self,
        retainers: RetainerAccess | None = None,
        root_directory: str = "/",
        cpu: VirtualCpu | None = None,
    ) -> None:
        self.tracer = Tracer(
            self._describe_refusal, cpu, create_thread_filter, create_lock_filter()
        )
        self._is_isolated = False
        self.prepare_attachment: Callable[[int], None] = lambda tid: None
        self.saved_directories = SAVED_DIRECTORIES
        self._create_filter = functools.cache(
            functools.partial(allowlist.create_filter, clock_cookie=self.tracer.clock_cookie)
        )
        self.retainers = None
        if retainers is not None:
            self.retainers = RetainerClient(
                retainers.channel, self.tracer, root_directory, self._create_filter
            )
        self.file_digests = retainers.factory.file_digests if retainers else {}
        self._shared_digest_count = len(self.file_digests)

    def prepare_restore(self) -> None:
        """Do what needs no image."""
        if self.retainers:
            self.retainers.prepare_confinement()

    def continue_clocks(self, clocks: Clocks) -> None:
        """Call before any process is created, and before the supervisor has kept any time."""
        with _explain_failure():
            namespaces.continue_clocks(clocks)

    def share_file_digests(self) -> None:
        """Give the new `file_digests` to the node's later sandboxes."""
        if self.retainers and len(self.file_digests) != self._shared_digest_count:
            self._shared_digest_count = len(self.file_digests)
            self.retainers.send_file_digests(self.file_digests)

    def start_process(
        self,
        command: Sequence[str],
        environment: Mapping[str, str],
        working_directory: str,
        standard_streams: tuple[int, int, int],
    ) -> int:
        """Return the pid of a traced and confined process with its own session.

        This does not wait for the exec. If that fails, the process prints why to its standard error
        and exits with 127, as in a shell.
        """

        def execute() -> None:
            confinement.set_standard_streams(standard_streams)
            os.setsid()
            self.confine_process(is_restoring=False)
            os.chdir(working_directory)
            try:
                os.execvpe(command[0], list(command), environment)
            except OSError as error:
                raise ConfigurationError(f"cannot run {command[0]}: {error.strerror}") from None

        self._create_filter(False)  # Once for all children.
        return self.tracer.start_process(execute)

    def isolate_sockets(self) -> None:
        """Refuse each call that may reach a socket outside. The processes are restored and frozen.

        Raise `ProgramError` if they have such a socket.
        """
        self._is_isolated = True
        if not isolation.has_isolated_sockets(self.tracer.list_pids()):
            raise ProgramError("a rank has a network socket or a datagram socket")

    def _describe_refusal(self, tid: int, registers: Registers, filter_data: int) -> str | None:
        if registers.call_number == Call.SOCKET and registers.get_int_argument(1) == _CLIENT_TYPE:
            self.prepare_attachment(tid)
        if self._is_isolated and not isolation.is_isolated_call(tid, registers):
            return "uses a socket that may lead out of the sandbox"
        return allowlist.describe_refusal(tid, registers, filter_data)

    def confine_process(self, is_restoring: bool = True) -> None:
        """Confine the calling child of the supervisor, which must be traced.

        If it `is_restoring`, it keeps CAP_CHECKPOINT_RESTORE through an exec, and its filter also
        reports the calls that read CPU times and file identities.
        """
        confinement.confine_process(self._create_filter(is_restoring), is_restoring)


def enter_sandbox(
    settings: SandboxSettings,
    run_file_server: Callable[[FuseDescriptors], NoReturn] | None,
    kept_descriptors: Collection[int] = (),
    server_descriptors: Collection[int] = (),
    retainers: RetainerAccess | None = None,
) -> Sandbox:
    """Return in pid 1 of a new sandbox. The caller must have a single thread.

    The calling process exits with the code of pid 1, or of the file server if that ends first.

    Args:
        run_file_server: Gets the descriptors of the FUSE connection. With None, the root is a
            read-only view of the host.
        kept_descriptors: What pid 1 keeps, apart from the standard streams.
        server_descriptors: What the file server keeps, apart from standard error.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, (*NODE_SIGNALS, STOP_SIGNAL))
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    raise_descriptor_limit()
    parent = _open_process(os.getppid()) if os.getppid() else None
    server_pid = connection = name_connection = fuse_descriptor = None
    if retainers is not None:
        kept_descriptors = (*kept_descriptors, retainers.channel.fileno())
    if run_file_server is not None:
        server_pid, connection = _start_file_server(run_file_server, server_descriptors)
        if name_service.has_name_service():
            name_connection = _start_name_service()
            kept_descriptors = (*kept_descriptors, name_connection.fileno())
    with _explain_failure():
        if retainers is not None and retainers.factory.user_namespace is not None:
            call_kernel(Call.SETNS, retainers.factory.user_namespace, 0)
        elif namespaces.needs_user_namespace():
            namespaces.enter_user_namespace()
        namespaces.prepare_child_namespaces()
        if run_file_server is not None:
            fuse_descriptor = os.open(mounts.FUSE_DEVICE, os.O_RDWR)
    exit_reader, exit_writer = os.pipe()
    if supervisor_pid := _fork_dependent_child():
        for item in filter(None, (connection, name_connection)):
            item.close()
        _keep_sandbox(supervisor_pid, server_pid, parent, exit_reader, fuse_descriptor)
    with _explain_failure():
        namespaces.enter_other_namespaces(settings.hostname)
        mounts.make_mounts_private()
        if connection is not None and fuse_descriptor is not None:
            mounts.mount_fuse(settings.mount_directory, fuse_descriptor)
            descriptors = [fuse_descriptor, os.open(mounts.FUSE_DEVICE, os.O_RDWR)]
            descriptors.append(mounts.create_detached_proc())
            with connection:
                send_descriptors(connection, b"\0", descriptors)
        confinement.close_other_descriptors([*kept_descriptors, exit_writer])
        mounts.build_root(settings, has_fuse_root=run_file_server is not None)
        if name_connection is not None:
            mounts.mount_name_service(settings.mount_directory, name_connection)
    if run_file_server is not None:
        _restrict_imports(settings.read_only_directories)
    os.chroot(settings.mount_directory)
    os.chdir("/")
    return Sandbox(retainers, settings.mount_directory, settings.cpu)


@contextlib.contextmanager
def _explain_failure() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigurationError(
            f"cannot create the ranks' sandbox: {error}. `tideover doctor` prints the remedy"
        ) from error


def raise_descriptor_limit() -> None:
    """The runtime's descriptors in a rank lie above the usual soft limit of 1024."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(soft_limit, min(hard_limit, _DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def _restrict_imports(read_only_directories: tuple[str, ...]) -> None:
    """An import through the file server could wait for a peer, and would count as an input."""
    paths = map(os.path.realpath, sys.path)
    sys.path[:] = [path for path in paths if is_below_any(path, read_only_directories)]
    sys.dont_write_bytecode = True
    sys.pycache_prefix = None


def _open_process(pid: int) -> int:
    return call_kernel(Call.PIDFD_OPEN, pid, 0)


def _wait_until_readable(descriptors: Collection[int], timeout_ms: int | None) -> list[int]:
    poller = select.poll()
    for descriptor in descriptors:
        poller.register(descriptor, select.POLLIN)
    return [descriptor for descriptor, _ in poller.poll(timeout_ms)]


def _fork_dependent_child() -> int:
    """Like `os.fork`, but the kernel kills the child when this process ends."""
    parent = _open_process(os.getpid())
    if (pid := os.fork()) == 0:
        call_kernel(Call.PRCTL, _PR_SET_PDEATHSIG, signal.SIGKILL)
        if _wait_until_readable([parent], 0):
            os._exit(1)
    os.close(parent)
    return pid


def _keep_only(descriptors: Collection[int]) -> None:
    """Close all but `descriptors` and standard error, so that their peers see the end."""
    confinement.close_other_descriptors(descriptors)
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for number in {0, 1} - {*descriptors}:
        os.dup2(null_descriptor, number)
    os.close(null_descriptor)


def _start_file_server(
    run_file_server: Callable[[FuseDescriptors], NoReturn], server_descriptors: Collection[int]
) -> tuple[int, socket.socket]:
    """Return the server's pid, and the socket on which it expects the mounted FUSE connection."""
    connection, server_connection = socket.socketpair()
    if pid := _fork_dependent_child():
        server_connection.close()
        return pid, connection
    try:
        connection.close()
        _keep_only([*server_descriptors, server_connection.fileno()])
        with server_connection:
            descriptors = socket.recv_fds(server_connection, 1, 3)[1]
        while not descriptors:  # The supervisor reports why, and the keeper then ends this process.
            signal.pause()
        run_file_server(tuple(descriptors))
    except SystemExit as request:
        os._exit(request.code if isinstance(request.code, int) else 1)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _start_name_service() -> socket.socket:
    connection, service_connection = socket.socketpair()
    if _fork_dependent_child():
        service_connection.close()
        return connection
    try:
        connection.close()
        _keep_only([service_connection.fileno()])
        name_service.serve_lookups(service_connection)
    finally:
        os._exit(1)


def _keep_sandbox(
    supervisor_pid: int,
    server_pid: int | None,
    parent: int | None,
    exit_reader: int,
    fuse_descriptor: int | None,
) -> NoReturn:
    """Wait for the end of the agent, the server or the supervisor, and then end the others.

    `exit_reader` shows the supervisor's exit. Its pidfd also waits for the ranks, and a rank can
    wait for the file server even after SIGKILL.
    """
    _keep_only([item for item in (parent, exit_reader, fuse_descriptor) if item is not None])
    server = None if server_pid is None else _open_process(server_pid)
    awaited = (parent, server, exit_reader, open_signal_descriptor(STOP_SIGNAL))
    ready = _wait_until_readable([item for item in awaited if item is not None], None)
    os.kill(supervisor_pid, signal.SIGKILL)
    statuses = []
    if server_pid is not None and fuse_descriptor is not None:
        _wait_until_readable([_open_process(supervisor_pid)], _EXIT_TIMEOUT_MS)
        os.kill(server_pid, signal.SIGKILL)
        os.close(fuse_descriptor)
        statuses.append(os.waitpid(server_pid, 0)[1])
    statuses.append(os.waitpid(supervisor_pid, 0)[1])
    if server in ready and exit_reader not in ready:
        exit_code = os.waitstatus_to_exitcode(statuses[0]) or 1
    else:
        exit_code = os.waitstatus_to_exitcode(statuses[-1])
    os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
