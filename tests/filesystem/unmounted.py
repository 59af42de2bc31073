"""The services of many groups in one process, with no kernel and no sockets."""

import types

from tests.filesystem.memory_storage import MemoryContents, PlainHost
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories
from tideover.filesystem.file_data import FileData
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_inodes import KernelInodes
from tideover.filesystem.layout import Layout
from tideover.filesystem.namespace import Namespace, get_anchor_attributes
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.records import Placement
from tideover.filesystem.tables import TableSet


class Group:
    """Stands in for `Peers`. `calls` counts the job's calls by source and target.

    `after_call` has a coroutine function by method name, which runs once before that reply arrives.
    """

    is_isolated = False

    def __init__(self, index, group_count, groups, calls, layout, host):
        self._index, self._groups, self._calls, self._services = index, groups, calls, {}
        tables, self.kernel = TableSet(), KernelInodes(get_anchor_attributes(layout.root))
        for anchor in layout.anchors.values():
            self.kernel.add_lookup(get_anchor_attributes(anchor))
        self.after_call, device = {}, types.SimpleNamespace(read_requests=bool)
        parts = tables, None, self, device, self.kernel, host, MemoryContents({})
        context = ServerContext(Placement(index, group_count), layout, *parts, False, False)
        self.inodes = Inodes(context)
        self.directories = Directories(context, self.inodes)
        self.namespace = Namespace(context, self.inodes, self.directories)
        self.caches = PageCaches(context, self.inodes)
        self.data = FileData(context, self.inodes, self.directories, self.caches)

    def register_service(self, service):
        self._services[type(service)] = service

    async def call(self, group, method, *arguments):
        if group != self._index:
            self._calls[self._index, group] += 1
        service = self._groups[group]._services[type(method.__self__)]
        result = await method.__func__(service, *arguments)
        if function := self.after_call.pop(method.__name__, None):
            await function()
        return result

    async def look_up(self, inode, *names):
        """Walk a path as the kernel does. Return its inode, or None."""
        for name in names:
            if (attributes := await self.namespace.look_up((inode, name))) is None:
                return None
            self.kernel[inode := attributes.inode].attributes = attributes
        return inode


async def start_groups(job, calls):
    """Return the groups of `job`, which has not been entered, and its launch directory's inode."""
    layout, host, groups = Layout(job.get_settings(0)), PlainHost(job.launch_directory, ()), []
    for index in range(job.group_count):
        groups.append(Group(index, job.group_count, groups, calls, layout, host))
        await groups[-1].inodes.add_anchor_records()
    path = bytes(job.launch_directory)
    return groups, next(inode for inode, item in layout.anchors.items() if item.path == path)
