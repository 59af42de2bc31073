"""Counts the calls and the connections between the production services of many groups.

They run in one process, with no kernel and no sockets. A call is two messages.
"""

import asyncio
import stat
import tempfile
from collections import Counter
from pathlib import Path

from tests.filesystem.harness import Job
from tests.filesystem.unmounted import start_groups
from tideover.filesystem.records import STRIPE_BYTES


async def run_operations(job, rank_count):
    calls, connections = Counter(), set()
    groups, root = await start_groups(job, calls)
    run = (await groups[0].namespace.create((root, b"run"), stat.S_IFDIR | 0o755))[0].inode
    shared = (await groups[0].namespace.create((root, b"shared"), stat.S_IFREG | 0o644))[0].inode

    async def create_file(group, rank):
        await group.look_up(root, b"run", b"%d" % rank)
        await group.namespace.create((run, b"%d" % rank), stat.S_IFREG | 0o644)

    async def write_shared_file(group, rank):
        if not group.kernel.find_inode(shared):
            await group.look_up(root, b"shared")
        await group.data.write(shared, rank // rank_count * STRIPE_BYTES, b"x", is_mapped=False)

    all_count = job.group_count * rank_count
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
        asyncio.run(run_operations(job, options.ranks_per_group))
