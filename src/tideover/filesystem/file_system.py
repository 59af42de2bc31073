"""One group's file system: the services, their snapshot, and the agent's commands."""

import asyncio
import functools
import os
import socket
from collections.abc import Callable
from typing import Protocol

from tideover.errors import ProgramError
from tideover.filesystem.concurrency import TaskSet
from tideover.filesystem.context import ContentStore, HostView, ServerContext
from tideover.filesystem.device import FuseDescriptors, FuseDevice
from tideover.filesystem.directories import Directories
from tideover.filesystem.extended_attributes import ExtendedAttributeRequests
from tideover.filesystem.file_data import FileData
from tideover.filesystem.file_requests import FileRequests
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_inodes import KernelInodes
from tideover.filesystem.layout import Layout
from tideover.filesystem.listings import Listings
from tideover.filesystem.locks import Locks
from tideover.filesystem.name_requests import NameRequests, answer_for_anchor
from tideover.filesystem.namespace import Namespace, get_anchor_attributes
from tideover.filesystem.orphans import OrphanCollector
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.peers import PeerHost, Peers
from tideover.filesystem.read_log import ReadLog, ReadReplay
from tideover.filesystem.records import Placement
from tideover.filesystem.references import FileReference
from tideover.filesystem.refused_requests import RefusedRequests
from tideover.filesystem.rename_races import RenameRaces
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.tables import TableSet
from tideover.filesystem.waits import Waits
from tideover.filesystem.writer_records import WriterRecords
from tideover.protocol.identifiers import Epoch


class Storage(PeerHost, Protocol):
    """The bytes of files, the host's tree and the agent."""

    @property
    def contents(self) -> ContentStore: ...
    @property
    def host(self) -> HostView: ...
    @property
    def waits(self) -> Waits: ...
    def report_failure(self, message: str) -> None: ...


class FileSystem:
    """Call `connect_storage` first, and then `load_metadata`. Both need a running event loop."""

    def __init__(
        self,
        settings: FileServerSettings,
        fuse_descriptors: FuseDescriptors,
        mailbox_descriptor: int | None = None,
    ) -> None:
        self._mailbox_descriptor = mailbox_descriptor
        self._settings, self._fuse_descriptors = settings, fuse_descriptors
        self._log: ReadLog | None = None
        self._replay: ReadReplay | None = None
        self._data: FileData | None = None

    def connect_storage(self, storage: Storage) -> None:
        self._storage = storage
        self._tasks = TaskSet(storage.report_failure)
        self._peers = Peers(self._settings.group, storage, self._tasks, storage.waits)
        asyncio.get_running_loop().set_exception_handler(
            lambda _, details: self._tasks.record_failure(
                details.get("exception") or RuntimeError(details["message"])
            )
        )
        self._layout = layout = Layout(self._settings)
        self._kernel = kernel = KernelInodes(get_anchor_attributes(layout.root))
        self._device = FuseDevice(self._fuse_descriptors, kernel.node_ids, self._tasks)
        self._device.refused_requests = RefusedRequests(storage.waits)
        answer_early = functools.partial(answer_for_anchor, layout, kernel)
        self._device_start = self._tasks.start_task(self._device.start(answer_early))

    def load_metadata(self, segments: list[bytes] | None) -> None:
        """Start to serve, from a snapshot or, with None, from the host's tree."""
        settings, tables = self._settings, TableSet(segments or ())
        self._kernel.load_references(tables)
        context = self._context = ServerContext(
            Placement(settings.group, settings.group_count),
            self._layout,
            tables,
            self._tasks,
            self._peers,
            self._device,
            self._kernel,
            self._storage.host,
            self._storage.contents,
            checks_permissions=os.geteuid() != 0,
            is_restoring=segments is not None,
            mailbox_descriptor=self._mailbox_descriptor,
        )
        inodes = Inodes(context)
        directories, caches = Directories(context, inodes), PageCaches(context, inodes)
        namespace, locks = (
            Namespace(context, inodes, directories),
            Locks(context, self._storage.waits),
        )
        data = self._data = FileData(context, inodes, directories, caches)
        self._inodes, self._directories = inodes, directories
        self._listings = Listings(context, inodes, directories)
        races = RenameRaces(context, inodes, namespace)
        names = NameRequests(context, namespace, data, caches, races)
        FileRequests(context, names, namespace, data, caches, locks, self._listings, races)
        ExtendedAttributeRequests(context, inodes)
        if settings.checks_output_writers:
            WriterRecords(context, self._fuse_descriptors[2])
        collector = OrphanCollector(context, inodes, directories, data, caches, locks)

        async def serve_requests() -> None:
            await inodes.add_anchor_records()
            await self._device_start
            context.device.use_handlers()
            if not context.is_restoring:
                context.peers.is_serving.set()
            await collector.run()

        self._tasks.start_task(serve_requests())

    def save_metadata(
        self, references: list[FileReference], is_evidence: bool = False
    ) -> list[bytes]:
        """Return the snapshot's segments. The ranks of all groups are frozen.

        Raise `ProgramError` if the job has been stopped, so that no later checkpoint commits.
        A snapshot that `is_evidence` of that stop is never restored, and may have partial changes.
        """
        assert self._replay is None
        if self._tasks.failure is not None and not is_evidence:
            raise ProgramError(self._tasks.failure)
        self._context.kernel.save_references(references)
        self._listings.drop_unreferenced({reference.inode for reference in references})
        return self._context.tables.save()

    def write_back_mappings(self, report_written: Callable[[], None]) -> None:
        """Report when the files have all writes through mappings so far, of killed ranks too."""

        async def write_back() -> None:
            # A stopped server answers no write, and a restoring one has had none.
            if self._tasks.failure is None and not self._context.is_restoring:
                self.resume_requests()
                assert self._data is not None
                await self._data.write_leases.return_leases()
                for inode in self._kernel.list_inodes():
                    known = self._kernel.find_inode(inode)
                    if known and known.session and known.session.is_writable:
                        await self._device.invalidate_pages(inode, 0, 0)
                while await self._device.wait_for_mapped_writes():
                    pass
            report_written()

        self._tasks.start_task(write_back())

    def start_log(self) -> None:
        """Log what the ranks read, for a shadow that starts from the last snapshot."""
        self.stop_log()
        self._log = ReadLog(self._context, self._inodes)

    def stop_log(self) -> None:
        if self._log is not None:
            self._log.close()
        self._log = None

    def start_shadow(self) -> None:
        """Call no peer ever again. The restore has finished."""
        self._replay = ReadReplay(self._context, self._inodes, self._directories)

    def add_log_connection(self, descriptor: int) -> None:
        """Take ownership of `descriptor`, a stream between a server and its shadow."""
        connection = socket.socket(fileno=descriptor)
        if log := self._replay or self._log:
            self._tasks.start_task(log.connect(connection))
        else:
            connection.close()

    def pause_requests(self, report_paused: Callable[[], None]) -> None:
        """Start no request that may call a peer. Report when the running ones have ended."""
        assert self._data is not None
        self._data.write_leases.end_leases()
        self._drop_copies()
        self._context.device.gate.close(report_paused)

    def resume_requests(self) -> None:
        self._context.device.gate.open()

    def set_hold(self, checkpoint_id: str | None) -> None:
        self._peers.set_hold(checkpoint_id)

    def attach(self, generation: Epoch) -> None:
        self._drop_copies()
        self._peers.set_generation(generation)

    def detach(self) -> None:
        self._peers.set_generation(None)

    def drop_connections(self, groups: tuple[int, ...]) -> None:
        """Forget the servers of `groups`, which a takeover has replaced."""
        self._drop_copies()
        self._peers.drop_connections(set(groups))

    def _drop_copies(self) -> None:
        if self._data is not None:
            self._data.read_leases.drop_copies()

    def add_connection(
        self, group: int, generation: Epoch, descriptor: int, is_outgoing: bool
    ) -> None:
        self._peers.add_connection(group, generation, descriptor, is_outgoing)
