"""A model's process under the client: its start, its image and its end."""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
import psutil

from tideover.compiled.calls.channel import Channel, ModelExitError
from tideover.compiled.calls.library import ClientLibrary
from tideover.compiled.calls.server import Server
from tideover.compiled.image import threads
from tideover.compiled.image.address_space import AddressSpace
from tideover.compiled.image.descriptors import Descriptors
from tideover.compiled.image.environment import (
    create_environment,
    list_node_variables,
    write_node_variables,
)
from tideover.compiled.image.format import ProcessImage, RestoreRefusedError
from tideover.compiled.image.kernel_state import (
    adopt_stack_limit,
    capture_kernel_state,
    restore_descriptor_limit,
    restore_kernel_state,
)
from tideover.compiled.image.obstacles import ObstacleCheck
from tideover.compiled.image.outside_files import OutsideFiles
from tideover.compiled.image.pages import PAGE_BYTES, Addresses, merge_pages, split_ranges
from tideover.compiled.image.paused_process import DESCRIPTOR_VARIABLE, PausedProcess
from tideover.compiled.image.process_resources import ProcessResources
from tideover.compiled.image.requirements import check_instruction_sets, list_instruction_sets
from tideover.compiled.image.sealed_variables import SealedVariables
from tideover.errors import ProgramError
from tideover.output.background_writers import wait_for_writers
from tideover.rank.compiled.child_processes import ChildProcesses
from tideover.rank.compiled.process_files import ENDED_PROCESS_ERRORS, iterate_writable_descriptors
from tideover.rank.mpi.communicator import Comm
from tideover.system_calls import list_child_pids


class Launch(NamedTuple):
    """What all processes of a rank's model have in common.

    Attributes:
        handle_collective: Called after each collective of all ranks, while the model waits in it.
        is_shared: The ranks have one working directory.
        key: With `checks_environment`, the arguments of `SealedVariables`.
    """

    command: Sequence[str]
    client: ClientLibrary
    world: Comm
    handle_collective: Callable[[], None]
    obstacle_timeout_seconds: float
    open_stdin: Callable[[], BinaryIO]
    outside_files: OutsideFiles
    is_shared: bool
    key: bytes
    checks_environment: bool


class Capture(NamedTuple):
    """An image whose `page_bytes` of pages are still in the process. `read_pages` copies them."""

    image: ProcessImage
    page_bytes: int
    read_pages: Callable[[memoryview], None]


class Model:
    """Starts the process in `directory`. It waits before `main` until `server` serves it.

    Any method may raise `ModelExitError`.
    """

    def __init__(self, launch: Launch, directory: Path, *, is_restored: bool = False) -> None:
        self.directory = directory
        self._launch = launch
        self._root = directory.resolve()
        self._embedded_paths = {path.resolve() for path in launch.client.paths}
        self._children = ChildProcesses()
        self._descriptors = Descriptors(self._root, launch.outside_files)
        self._slots: Addresses = np.empty(0, np.uint64)
        self._vdso_entry_points: dict[str, int] = {}
        self._node_variables = list_node_variables()
        self._variables = SealedVariables(launch.key, is_checked=launch.checks_environment)
        self._temporary_directory = os.environb.get(b"TMPDIR", b"")
        self._channel = Channel()
        self._connection, model_end = socket.socketpair()
        environment = create_environment(launch.world.rank, launch.world.size)
        environment[DESCRIPTOR_VARIABLE] = str(model_end.fileno())
        preload = environment.get("LD_PRELOAD", "")
        with model_end, open(os.devnull, "rb") if is_restored else launch.open_stdin() as stdin:
            self._process = subprocess.Popen(
                launch.command,
                stdin=stdin,
                cwd=self._root,
                env=environment | self._channel.create_environment(launch.client.paths, preload),
                pass_fds=[*self._channel.model_descriptors, model_end.fileno()],
            )
        self.pid = self._process.pid
        self.obstacles = ObstacleCheck(
            self.pid,
            self._inspect_resources,
            launch.world,
            launch.obstacle_timeout_seconds,
            is_shared=launch.is_shared,
        )

    def start(self) -> None:
        """Prepare the process to run from the program's beginning."""
        self._attach()
        with self._pause() as process:
            self._children.record_startup()
            write_node_variables(process, self._node_variables)
            self._variables.locate_values(process)
            self._vdso_entry_points = AddressSpace(process, self._root).read_vdso_entry_points()

    def restore(self, image: ProcessImage, pages: memoryview) -> None:
        """Make the process continue from an image instead. Call `prepare_restore` before."""
        self._attach()
        ranges = np.frombuffer(image.page_ranges, np.uint64).reshape(-1, 2)
        outside_files = self._launch.outside_files
        try:
            with self._pause() as process:
                self._children.record_startup()
                outside_files.restore_scratch_files(image.scratch_trees)
                restore_descriptor_limit(process, image.kernel_state)
                self._descriptors.restore(process, image.descriptors)
                space = AddressSpace(process, self._root)
                space.rebuild(image, ranges, pages, outside_files.may_grow)
                self._descriptors.finish_restore(process, image.descriptors, image.restore_count)
                write_node_variables(process, image.secret_names)
                self._variables.restore_values(process, image.sealed_variables)
                restore_kernel_state(process, image.kernel_state)
        except OSError as error:
            raise RestoreRefusedError(str(error)) from error
        self._slots, self._vdso_entry_points = split_ranges(ranges), image.vdso_entry_points
        self._node_variables = image.secret_names
        self._temporary_directory = image.temporary_directory
        self.server.load_state_dict(image.server_state)

    @contextlib.contextmanager
    def capture(self) -> Iterator[Capture]:
        """Keep the process and its files as they are at a boundary, until the block ends."""
        self.wait_for_child_writes()
        wait_for_writers(self._describe_running_child)
        with self._pause() as process, contextlib.ExitStack() as cleanup:
            space = AddressSpace(process, self._root, self._embedded_paths)
            cleanup.enter_context(self._variables.erase_values(process))
            resources = self._inspect_resources()
            mappings = space.describe_mappings(resources)
            descriptors = self._descriptors.capture(process, resources)
            self._slots = space.select_pages(resources, self._slots, cleanup)
            ranges = merge_pages(self._slots)
            image = ProcessImage(
                instruction_sets=list_instruction_sets(),
                vdso_entry_points=self._vdso_entry_points,
                secret_names=self._node_variables,
                mappings=mappings,
                page_ranges=ranges.tobytes(),
                descriptors=descriptors,
                restore_count=self._descriptors.restore_count,
                kernel_state=capture_kernel_state(process, self._root),
                server_state=self.server.state_dict(),
                scratch_trees=self._launch.outside_files.capture_scratch_files(),
                sealed_variables=self._variables.entries,
                temporary_directory=self._temporary_directory,
            )
            page_bytes = len(self._slots) * PAGE_BYTES
            yield Capture(image, page_bytes, lambda buffer: process.read_ranges(ranges, buffer))

    def move(self, directory: Path) -> None:
        """Continue in a copy of the working directory, unless that is the present one."""
        if directory == self.directory:
            return
        descriptors, root = self._descriptors, directory.resolve()
        with self._pause() as process:
            resources = self._inspect_resources()
            entries = descriptors.capture(process, resources)
            descriptors.move(process, entries, root)
            AddressSpace(process, self._root, self._embedded_paths).move(resources, root)
            descriptors.finish_restore(process, entries, descriptors.restore_count)
        self.directory, self._root = directory, root

    def flush_files(self) -> None:
        """Make what the process has written visible to other nodes, as a close does on NFS."""
        self.wait_for_child_writes()
        with contextlib.suppress(*ENDED_PROCESS_ERRORS):
            for number, path in iterate_writable_descriptors(self.pid):
                if path.is_relative_to(self._root) and path.is_file():
                    link = f"/proc/{self.pid}/fd/{number}"
                    if os.access(link, os.W_OK):
                        os.close(os.open(link, os.O_WRONLY))
                    else:
                        with open(link, "rb") as file:
                            os.fsync(file.fileno())

    def wait_for_child_writes(self) -> None:
        """Return when no process that the model has started is at work on its files."""
        self._children.wait_for_writes(self.pid, self._root)

    def wait_for_exit(self) -> int:
        """Return the exit code, or the number of the signal that ended the process, negated."""
        return self._process.wait()

    def kill(self) -> None:
        """End the process and its descendants, and free their resources."""
        self._process.send_signal(signal.SIGKILL)
        self._process.wait()
        self._children.kill_all()
        self._channel.close()
        self._connection.close()

    def _inspect_resources(self) -> ProcessResources:
        return ProcessResources(self.pid, self._root, self._launch.outside_files)

    def _describe_running_child(self) -> str | None:
        """No image holds a child, whatever it does."""
        for pid in list_child_pids(self.pid):
            with contextlib.suppress(psutil.Error):
                if (child := psutil.Process(pid)).status() != psutil.STATUS_ZOMBIE:
                    return f"the child process {child.name()!r}"
        return None

    def _attach(self) -> None:
        launch = self._launch
        self._channel.attach(self.pid)
        self.server = Server(
            launch.world, self._channel, launch.client.abi, launch.handle_collective
        )

    @contextlib.contextmanager
    def _pause(self) -> Iterator[PausedProcess]:
        """After an exception the process can only be killed."""
        pid = self.pid
        try:
            if threads.count_threads(pid) > 1:
                threads.check_thread_private_data(pid)
            self._channel.start_hook()
            process = PausedProcess(pid, self._connection)
            threads.wait_for_single_thread(pid)
            yield process
            process.resume()
        except (OSError, ProgramError) as error:
            if isinstance(error, ProcessLookupError) or _is_exiting(pid):
                raise ModelExitError from error
            raise
        self._channel.finish_hook()


def prepare_restore(image: ProcessImage) -> None:
    """Call before the `Model` is created. Raise `RestoreRefusedError` if this node differs."""
    check_instruction_sets(image.instruction_sets)
    adopt_stack_limit(image.kernel_state)
    if os.path.isabs(image.temporary_directory):
        with contextlib.suppress(OSError):  # Only a model that has copied the path needs it.
            os.makedirs(image.temporary_directory, 0o700)


def _is_exiting(pid: int) -> bool:
    """A process that is killed loses its memory first, and then its files."""
    return not os.path.exists(f"/proc/{pid}/exe")
