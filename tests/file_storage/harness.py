"""The agent's services and the servers' storage on one event loop, with no mount."""

import asyncio
import contextlib
import itertools
import os
import stat
import threading
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from tideover.agent.cache.buffers import BufferPool
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.context import NodeContext
from tideover.agent.files.publications import FilePublications
from tideover.agent.files.service import FileService
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.program import Program
from tideover.checkpoint.piece import PieceLabel
from tideover.errors import StoreError
from tideover.filesystem.agent_link import AgentLink
from tideover.filesystem.manifest import open_inode_table, open_stripe_table
from tideover.filesystem.records import Inode
from tideover.filesystem.tables import TableSet
from tideover.protocol.messages import Plan, PlanHeader
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import FORMAT_VERSION, Commit, JobDescription, Record
from tideover.store.checkpoints import compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.contents import get_item_size
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import Tasks

MIB = 1 << 20
JOB_ID = "0" * 32
TIMEOUT_SECONDS = 200
on_all_stores = pytest.mark.parametrize("store", ["directory", "file_server", "s3"], indirect=True)


async def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        await asyncio.sleep(0.005)
    return result


class ObservedStore:
    """Counts the bytes written by top-level directory, and fails while it is unreachable."""

    def __init__(self, store):
        self._store = store
        self.written_bytes = Counter()
        self._lock = threading.Lock()
        self.is_reachable = True
        self.refusal_count = 0

    def __getattr__(self, name):
        if not self.is_reachable:
            self.refusal_count += 1
            raise StoreError("the store is unreachable")
        return getattr(self._store, name)

    def batch_writes(self):
        return contextlib.nullcontext(self)

    def put(self, key, data):
        self.__getattr__("put")(key, data)
        self.written_bytes[key.partition("/")[0]] += len(data)

    def put_guarded_files(self, files, *arguments):
        for file in files:
            self._count_content(file.key, file.content)
        return self.__getattr__("put_guarded_files")(files, *arguments)

    def write_part(self, upload, index, content):
        self._count_content(upload.key, content)
        return self.__getattr__("write_part")(upload, index, content)

    def _count_content(self, key, content):
        with self._lock:
            self.written_bytes[key.partition("/")[0]] += sum(map(get_item_size, content))

    def put_guarded(self, key, parts, guard, **options):
        parts = list(parts)
        self.written_bytes[key.partition("/")[0]] += sum(map(len, parts))
        return self.__getattr__("put_guarded")(key, parts, guard, **options)


class Group:
    """One incarnation. It stands in for the server's names, and edits the inode table directly."""

    def __init__(self, job, index):
        self.job, self.index = job, index
        plan = Plan(PlanHeader(), (None,) * job.group_count)
        self.service = FileService(
            job.context, f"instance-{index}", index, plan, job.failures.append
        )

    async def start(self, bundle, disk_bytes):
        arguments = (
            ((bundle.buffers[0], bundle.byte_counts[0]), bundle.key[0]) if bundle else (None,)
        )
        settings, descriptor = self.service.start_server()
        self.service.load(*arguments)
        if disk_bytes is not None:
            usage = os.statvfs(settings.work_directory)
            settings = replace(settings, disk_share=disk_bytes / (usage.f_bavail * usage.f_frsize))
        self.link = AgentLink(settings, descriptor, self)
        self.contents, self.host = self.link.contents, self.link.host
        self.task = asyncio.create_task(self.link.run())
        await self.service.wait_until_ready()

    async def stop(self):
        self.service.close()
        await self.task

    def load_metadata(self, segments):
        self._tables = TableSet(segments or ())
        self.inodes, self.stripes = open_inode_table(self._tables), open_stripe_table(self._tables)

    def save_metadata(self, references, is_evidence=False):
        return self._tables.save()

    def write_back_mappings(self, report_written):
        report_written()

    def add_file(self, path, size, mode=stat.S_IFREG, **fields):
        """Return the inode of a new file. A relative `path` is in the launch directory."""
        directory, name = os.path.split(os.fsencode(self.job.launch_directory / path))
        parent, inode = next(self.job.inode_numbers), next(self.job.inode_numbers)
        self.inodes[parent] = Inode(
            stat.S_IFDIR, 0, 0, 0, 0, (), host_path=directory, is_anchor=True
        )
        fields = {"has_content": True, "is_changed": True} | fields
        self.inodes[inode] = Inode(mode, size, 0, 0, 0, ((parent, name),), **fields)
        return inode

    async def create_file(self, path, data):
        inode = self.add_file(path, 0)
        await self.append(inode, data)
        return inode

    async def append(self, inode, data):
        await self.contents.write(inode, self.inodes[inode].size, data)
        self.inodes.modify(inode).size += len(data)

    def remove_file(self, inode):
        del self.inodes[inode]
        self.contents.delete(inode)


class Job:
    def __init__(self, directory, store):
        self.directory, self.launch_directory = directory, directory / "launch"
        self.launch_directory.mkdir(exist_ok=True)
        (directory / "work").mkdir()
        self.store, self.observed_store = store, ObservedStore(store)
        self.groups, self.failures, self.errors, self.events, self.entries = [], [], [], [], []
        self.inode_numbers, self._checkpoint_numbers = itertools.count(1), itertools.count(1)
        self.log, self.context, self._bundles = CommitLog(store), None, []

    async def start(self, group_count=1, disk_bytes=None, **node_settings):
        """Launch the job, and return its first group."""
        self.group_count, self.disk_bytes = group_count, disk_bytes
        description = JobDescription(
            format_version=FORMAT_VERSION,
            job_id=JOB_ID,
            group_count=group_count,
            group_size=0,
            identity={},
        )
        self.log.append(Record(index=0, kind="job", job=description))
        program = Program(
            target="model",
            launch_directory=str(self.launch_directory),
            job_directories=(str(self.directory / "extra"),),
        )
        settings = NodeSettings(
            program=program,
            log_paths=(str(self.launch_directory / "store"),),
            parameters=Parameters(
                group_count=group_count, group_size=0, failure_timeout_seconds=100
            ),
            store_location="store",
            job_name="job",
            token="token",
            node_id="node",
            failure_domain="domain",
            work_directory=str(self.directory / "work"),
            **node_settings,
        )
        self.context = NodeContext(
            settings=settings,
            job_id=JOB_ID,
            store=self.observed_store,
            network=None,
            cache=BundleCache(BufferPool(1 << 30, settings.work_directory), self.events.append),
            tasks=Tasks(self.errors.append),
            ticker=None,
            submit=self.events.append,
            record=self.entries.append,
            save_events=None,
            wait_for_lines=None,
            save_lines=None,
            outbound=TokenBucket(None),
            inbound=TokenBucket(None),
        )
        return await self.restore([None] * group_count)

    async def restore(self, bundles):
        """Replace all groups and the publisher, and return the first group."""
        await self._stop_groups()
        self.publications = FilePublications(
            self.context, self.log, lambda: None, TokenBucket(None)
        )
        self.groups = [Group(self, index) for index in range(self.group_count)]
        pairs = zip(self.groups, bundles, strict=True)
        await asyncio.gather(*(group.start(bundle, self.disk_bytes) for group, bundle in pairs))
        return self.groups[0]

    async def take_checkpoint(self):
        checkpoint_id, bundles = f"1-0-{next(self._checkpoint_numbers)}", []
        for group in self.groups:
            label = PieceLabel(JOB_ID, checkpoint_id, group.index, 0)
            buffer, byte_count = await group.service.take_snapshot(label, 0, [])
            bundles.append(Bundle((checkpoint_id, group.index), [buffer], [byte_count]))
            self.context.cache.add_unhashed(bundles[-1])
            await self.context.cache.compute_digests(bundles[-1])
        self._bundles += bundles
        return bundles

    async def commit(self, is_final=False):
        """Take, record and publish a checkpoint. Return its bundles."""
        bundles, tail = await self.take_checkpoint(), self.log.read_tail()
        commit = Commit(
            checkpoint_id=bundles[0].key[0],
            step=0,
            level="memory",
            is_final=is_final,
            digests=tuple(
                compute_bundle_digest(item.key, item.entries.result()) for item in bundles
            ),
            holders=(),
            largest_group_bytes=0,
        )
        self.log.append(tail.with_output(commit) if is_final else tail.with_commit(commit))
        await self.publish(bundles, is_final)
        return bundles

    async def publish(self, bundles, is_final):
        self.publications._next_running_time = 0  # Tests do not wait for the pacing.
        pinned = [self.context.cache.pin(bundle.key) for bundle in bundles]
        await asyncio.gather(
            *(self.publications.publish(item, is_final, (1, 0)) for item in pinned)
        )
        if self.publications.collection.task:
            await self.publications.collection.task

    def read_files(self, prefix="output"):
        keys = self.store.list_keys(prefix)
        return {key.removeprefix(f"{prefix}/"): self.store.get(key) for key in keys}

    async def expect_failure(self, coroutine):
        """Return the message with which `coroutine` stops the job, by a raise or by the agent."""
        task = asyncio.create_task(coroutine)
        await wait_until(lambda: task.done() or self.failures)
        if task.done():
            assert task.exception(), "the job was not stopped"
            return str(task.exception())
        task.cancel()
        return self.failures.pop().message

    async def close(self):
        await self._stop_groups()
        for bundle in self._bundles:
            self.context.cache.pool.destroy(bundle.buffers[0])

    async def _stop_groups(self):
        while self.groups:
            await self.groups.pop().stop()
