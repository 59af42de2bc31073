"""Enters the sandbox that the agent's first message describes."""

import contextlib
import functools
import os
import signal
import socket
from array import array
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from tideover.errors import ConfigurationError, CorruptDataError
from tideover.filesystem.server import run_file_server
from tideover.image import read_clocks
from tideover.mpi.data_plane.mailboxes import MAILBOX_BYTES, MAX_MAILBOX_COUNT
from tideover.mpi.hosting.arena import Arena
from tideover.mpi.service import create_arenas
from tideover.mpi.settings import MpiSettings
from tideover.sandbox.sandbox import RetainerAccess, Sandbox, enter_sandbox
from tideover.sandbox.settings import RUNTIME_DIRECTORY, SandboxSettings, list_read_only_directories
from tideover.supervisor import messages
from tideover.supervisor.addresses import wait_for_addresses
from tideover.supervisor.pieces import GroupReader, GroupState
from tideover.supervisor.streams import LinePosition
from tideover.supervisor.supervisor import Supervisor, decoder
from tideover.support.address_space import get_first_runtime_descriptor
from tideover.support.channel import receive_message, send_message
from tideover.support.libc import create_memory_file
from tideover.support.limits import describe_shortage
from tideover.support.socket_holder import HolderLostError
from tideover.tracing.virtual_cpu import VirtualCpu


def run_group(channel: socket.socket, retainers: RetainerAccess) -> NoReturn:
    """Become the keeper of a sandbox, whose first process serves the agent on `channel`."""
    start, (words_descriptor, server_descriptor) = _receive(channel)
    assert isinstance(start, messages.Start)
    request = sandbox = None
    mailbox_descriptor = create_memory_file("mailboxes")
    try:
        sandbox = _enter_sandbox(
            channel, retainers, start, words_descriptor, server_descriptor, mailbox_descriptor
        )
        sandbox.prepare_restore()
        mpi_settings = _create_mpi_settings(start.settings, words_descriptor, mailbox_descriptor)
        arenas = create_arenas(mpi_settings)
        request, descriptors = _receive(channel)
        restore = request if isinstance(request, messages.Restore) else None
        _run_supervisor(
            channel, start.settings, sandbox, mpi_settings, arenas, restore, descriptors
        )
    except CorruptDataError as error:
        _send(channel, messages.Restored(0, str(error)))
    except ConfigurationError as error:
        if request is None:  # The agent expects no event before it uses the sandbox.
            _receive(channel)
        _send(channel, messages.Failed("error", str(error)))
    except (OSError, MemoryError) as error:
        cause = str(error) if isinstance(error, HolderLostError) else describe_shortage(error)
        if sandbox is None or cause is None:
            raise
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, signal.SIGKILL)  # All other processes of the PID namespace.
        if request is None:
            _receive(channel)
        group = start.settings.group
        _send(channel, messages.Failed("crash", f"the sandbox of group {group} failed: {cause}"))
    while True:  # The agent ends the sandbox.
        for descriptor in _receive(channel)[1]:
            os.close(descriptor)


def _send(channel: socket.socket, message: messages.Reply | messages.Event) -> None:
    """The agent may have closed `channel` already, which the next receive reports."""
    with contextlib.suppress(ConnectionError):
        send_message(channel, message)


def _receive(channel: socket.socket) -> tuple[messages.ToSupervisor, list[int]]:
    try:
        return receive_message(channel, decoder)
    except EOFError:
        os._exit(0)


def _enter_sandbox(
    channel: socket.socket,
    retainers: RetainerAccess,
    start: messages.Start,
    words_descriptor: int,
    server_descriptor: int,
    mailbox_descriptor: int,
) -> Sandbox:
    settings = start.settings
    os.ftruncate(mailbox_descriptor, min(len(settings.commands), MAX_MAILBOX_COUNT) * MAILBOX_BYTES)
    files = replace(settings.files, read_only_directories=list_read_only_directories())
    os.makedirs(settings.mount_directory, exist_ok=True)
    sandbox_settings = SandboxSettings(
        mount_directory=os.path.realpath(settings.mount_directory),
        hostname=f"tideover-{settings.group}",
        read_only_directories=files.read_only_directories,
        writable_directories=(
            *files.shared_directories,
            *files.private_directories,
            files.output_directory,
            *files.unpublished_directories,
        ),
        hidden_paths=files.hidden_paths,
        cpu=VirtualCpu(settings.virtual_cpu_level) if settings.virtual_cpu_level else None,
    )
    return enter_sandbox(
        sandbox_settings,
        lambda fuse_descriptors: run_file_server(
            files, fuse_descriptors, server_descriptor, mailbox_descriptor
        ),
        kept_descriptors=(channel.fileno(), words_descriptor, mailbox_descriptor),
        server_descriptors=(server_descriptor, mailbox_descriptor),
        retainers=retainers,
    )


def _create_mpi_settings(
    settings: messages.GroupSettings, words_descriptor: int, mailbox_descriptor: int
) -> MpiSettings:
    return MpiSettings(
        rank_count=settings.rank_count,
        first_rank=settings.first_rank,
        local_rank_count=len(settings.commands),
        group_size=settings.group_size,
        words_descriptor=words_descriptor,
        limit_offset=settings.limit_offset,
        step_offsets=settings.step_offsets,
        reduction_order=settings.reduction_order,
        socket_path=f"{RUNTIME_DIRECTORY}/mpi.socket",
        mailbox_descriptor=mailbox_descriptor,
    )


def _run_supervisor(
    channel: socket.socket,
    settings: messages.GroupSettings,
    sandbox: Sandbox,
    mpi_settings: MpiSettings,
    arenas: list[Arena],
    restore: messages.Restore | None,
    descriptors: list[int],
) -> NoReturn:
    state = GroupState(
        is_launched=False,
        first_runtime_descriptor=get_first_runtime_descriptor(),
        steps=(0,) * len(settings.commands),
        line_positions=(LinePosition(),) * len(settings.commands),
    )
    reader = request_pages = None
    if restore is not None:
        reader = GroupReader(settings, restore.checkpoint_id, descriptors[1:], restore.byte_counts)
        if restore.is_partial:
            request_pages = functools.partial(_request_pages, descriptors[0])
        if (state := reader.state).is_launched:
            _check_descriptor_limit(state)
            sandbox.continue_clocks(read_clocks(reader.get_section("image")))
        else:
            state = replace(state, first_runtime_descriptor=get_first_runtime_descriptor())
    supervisor = Supervisor(channel, settings, state, sandbox, mpi_settings, arenas)
    with supervisor.reporting_failures():
        if reader is not None and restore is not None and _is_refused(restore, reader):
            _send(channel, messages.Restored(reader.step, is_refused=True))
        elif reader is not None:
            supervisor.restore(reader, request_pages)
        del reader  # It maps the agent's buffers.
        for descriptor in descriptors:
            os.close(descriptor)
        supervisor.serve()


def _check_descriptor_limit(state: GroupState) -> None:
    if get_first_runtime_descriptor() < state.first_runtime_descriptor:
        raise ConfigurationError(
            "this node's hard limit of descriptors (`ulimit -Hn`) is too low for the saved ranks. "
            f"Raise it to {2 * state.first_runtime_descriptor} on every node, and resume the job"
        )


def _is_refused(restore: messages.Restore, reader: GroupReader) -> bool:
    return reader.state.is_launched and not wait_for_addresses(restore, reader.get_section("image"))


def _request_pages(descriptor: int, indices: dict[int, "array[int]"]) -> list[int]:
    """Block until the agent has the pages. It ends the sandbox if it cannot get them."""
    request = messages.PagesMissing({piece: item.tobytes() for piece, item in indices.items()})
    try:
        with socket.socket(fileno=os.dup(descriptor)) as channel:
            send_message(channel, request)
            return receive_message(channel, msgspec.msgpack.Decoder(messages.PagesSupplied))[1]
    except (EOFError, ConnectionError):
        os._exit(0)
