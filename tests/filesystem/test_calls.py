"""The calls between groups: how many an operation needs, and those that overtake others."""

import asyncio
import functools
import stat
from collections import Counter

import pytest

from tests.filesystem.harness import Job
from tests.filesystem.unmounted import start_groups
from tideover.filesystem.records import STRIPE_BYTES, Placement

GROUP_COUNT = 3


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(**arguments):
        asyncio.run(test(**arguments))

    return run_test


@pytest.fixture
def calls():
    return Counter()


@pytest.fixture
def job(tmp_path):
    return Job(tmp_path.resolve(), GROUP_COUNT)


async def create_directory(job, calls):
    """Return the root's inode, the owner of the entry `run`, and another group."""
    groups, root = await start_groups(job, calls)
    index = Placement(0, GROUP_COUNT).get_entry_owner(root, b"run")
    await groups[index].namespace.create((root, b"run"), stat.S_IFDIR | 0o755)
    return root, groups[index], groups[index - 1]


async def create_striped_file(job, calls):
    """Return the groups and a file of group 0, whose second stripe is on group 1."""
    groups, root = await start_groups(job, calls)
    await groups[0].namespace.create((root, b"file"), stat.S_IFREG | 0o644)
    (inode,) = {await group.look_up(root, b"file") for group in groups}
    await groups[1].data.write(inode, STRIPE_BYTES, b"a", is_mapped=False)
    return groups, inode


@run_in_event_loop
async def test_path_walk_needs_no_call_until_a_rename(job, calls):
    root, owner, reader = await create_directory(job, calls)
    inode = await reader.look_up(root, b"run")
    calls.clear()
    assert await reader.look_up(root, b"run") == inode and not calls
    await owner.namespace.rename((root, b"run"), (root, b"old"), 0)
    assert await reader.look_up(root, b"run") is None


@run_in_event_loop
async def test_revocation_that_overtakes_a_reply_leaves_no_copy(job, calls):
    root, owner, reader = await create_directory(job, calls)
    names = (root, b"run"), (root, b"old")
    reader.after_call["find_entry"] = lambda: owner.namespace.rename(*names, 0)
    assert await reader.look_up(root, b"run") == await reader.look_up(root, b"old")
    assert await reader.look_up(root, b"run") is None


@pytest.mark.parametrize(
    ("offset", "size"), [(0, 1 << 20), (STRIPE_BYTES, 1), (STRIPE_BYTES, 1 << 20)]
)
@run_in_event_loop
async def test_write_to_the_first_or_an_own_stripe_is_one_call(job, calls, offset, size):
    groups, inode = await create_striped_file(job, calls)
    calls.clear()
    await groups[1].data.write(inode, offset, b"b" * size, is_mapped=False)
    assert calls == {(1, 0): 1}
    assert await groups[2].data.read(inode, offset, size, is_for_cache=False) == b"b" * size


@run_in_event_loop
async def test_mapped_page_does_not_undo_a_write_to_an_own_stripe(job, calls, monkeypatch):
    groups, inode = await create_striped_file(job, calls)
    await groups[0].caches.add_session(inode, 2, 1, True)
    write_content = groups[1].data.write_content

    async def write_before_the_page(*arguments):
        monkeypatch.undo()
        await write_content(*arguments)
        await groups[2].data.write(inode, STRIPE_BYTES, b"a", is_mapped=True)

    monkeypatch.setattr(groups[1].data, "write_content", write_before_the_page)
    await groups[1].data.write(inode, STRIPE_BYTES, b"b", is_mapped=False)
    assert await groups[0].data.read(inode, STRIPE_BYTES, 1, is_for_cache=False) == b"b"
