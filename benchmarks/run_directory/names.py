"""Counts the calls and the connections between the production services of many groups.

They run in one process, with no kernel and no sockets. A call is two messages.
"""

import asyncio
import stat
import tempfile
from collections import Counter
from pathlib import Path

from tests.filesystem.harness import Job
from tests.filesystem.memory_storage import MemoryContents, PlainHost
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories
from tideover.filesystem.file_data import FileData
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_inodes import KernelInodes
from tideover.filesystem.layout import Layout
from tideover.filesystem.namespace import Namespace, get_anchor_attributes
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.records import STRIPE_BYTES, Placement
from tideover.filesystem.tables import TableSet


class Group:
    """Stands in for `Peers`. `calls` counts the job's calls by source and target."""

    is_isolated = False

    def __init__(self, index, group_count, groups, calls, layout, host):
        self._index, self._groups, self._calls, self._services = index, groups, calls, {}
        tables, self.kernel = TableSet(), KernelInodes(get_anchor_attributes(layout.root))
        for anchor in layout.anchors.values():
            self.kernel.add_lookup(get_anchor_attributes(anchor))
        parts = tables, None, self, None, self.kernel, host, MemoryContents({})
        context = ServerContext(Placement(index, group_count), layout, *parts, False, False)
        self.inodes = Inodes(context)
        self.directories = Directories(context, self.inodes)
        self.namespace = Namespace(context, self.inodes, self.directories)
        self.data = FileData(
            context, self.inodes, self.directories, PageCaches(context, self.inodes)
        )

    def register_service(self, service):
        self._services[type(service)] = service

    async def call(self, group, method, *arguments):
        if group != self._index:
            self._calls[self._index, group] += 1
        service = self._groups[group]._services[type(method.__self__)]
        return await method.__func__(service, *arguments)

    async def look_up(self, inode, *names):
        """Walk a path as the kernel does. Return its inode, or None."""
        for name in names:
            if (attributes := await self.namespace.look_up((inode, name))) is None:
                return None
            self.kernel[inode := attributes.inode].attributes = attributes
        return inode


async def run_operations(job, group_count, rank_count):
    settings, groups, calls, connections = job.get_settings(0), [], Counter(), set()
    layout, host = Layout(settings), PlainHost(job.launch_directory, ())
    for index in range(group_count):
        groups.append(Group(index, group_count, groups, calls, layout, host))
        await groups[-1].inodes.add_anchor_records()
    root = next(key for key, item in layout.anchors.items() if item.name[1] == b"launch")
    run = (await groups[0].namespace.create((root, b"run"), stat.S_IFDIR | 0o755))[0].inode
    shared = (await groups[0].namespace.create((root, b"shared"), stat.S_IFREG | 0o644))[0].inode

    async def create_file(group, rank):
        await group.look_up(root, b"run", b"%d" % rank)
        await group.namespace.create((run, b"%d" % rank), stat.S_IFREG | 0o644)

    async def write_shared_file(group, rank):
        if not group.kernel.find_inode(shared):
            await group.look_up(root, b"shared")
        await group.data.write(shared, rank // rank_count * STRIPE_BYTES, b"x", is_mapped=False)

    all_count = group_count * rank_count
    for label, count, operation in (
        ("each rank creates run/RANK", all_count, create_file),
        ("each opens it", all_count, lambda group, rank: group.look_up(root, b"run", b"%d" % rank)),
        ("each opens one input", all_count, lambda group, _: group.look_up(root, b"input")),
        ("each writes its group's stripe of one file", all_count, write_shared_file),
        ("one stats run", 1, lambda group, _: group.data.get_attributes(run)),
        ("one stats it again", 1, lambda group, _: group.data.get_attributes(run)),
        ("one lists it", 1, lambda group, _: group.directories.list_entries(run, None)),
        (
            "one renames it",
            1,
            lambda group, _: group.namespace.rename((root, b"run"), (root, b"x"), 0),
        ),
    ):
        calls.clear()
        for rank in range(count):
            await operation(groups[rank // rank_count], rank)
        served_counts = Counter()
        for (_, target), call_count in calls.items():
            served_counts[target] += call_count
        connections.update(calls)
        counts = sorted(Counter(group for pair in connections for group in pair).values())
        print(
            f"{label}: {calls.total() / count:.2f} calls an operation; the busiest group serves "
            f"{max(served_counts.values(), default=0)}; a group's connections so far: median "
            f"{counts[len(counts) // 2]}, maximum {counts[-1]}",
            flush=True,
        )


def count_calls(options):
    with tempfile.TemporaryDirectory() as directory:
        job = Job(Path(directory).resolve(), options.groups)
        (job.launch_directory / "input").touch()
        asyncio.run(run_operations(job, options.groups, options.ranks_per_group))
