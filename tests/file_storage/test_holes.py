"""KB-62: a published file keeps its holes."""

import pytest

from tests.file_storage.harness import MIB
from tests.file_storage.test_output_attributes import on_file_stores, root
from tideover.support.holes import write_sparse_file

__all__ = ["root"]


@on_file_stores
@pytest.mark.parametrize("size", [3 * MIB, 80 * MIB], ids=["batch", "parts"])
async def test_published_file_keeps_its_holes(job, root, size):
    group, expected = await job.start(), bytearray(size)
    inode = group.add_file("field", size)
    for offset in (100_000, size // 2):
        await group.contents.write(inode, offset, b"record")
        expected[offset : offset + 6] = b"record"
    await job.commit(is_final=True)
    assert (path := root / "output" / "field").read_bytes() == expected
    assert 512 * path.stat().st_blocks < MIB


def test_exported_file_keeps_its_holes(tmp_path):
    parts = [bytes(MIB), b"record", bytes(10), bytes(MIB)]
    with (path := tmp_path / "field").open("xb") as file:
        write_sparse_file(file, parts)
    assert path.read_bytes() == b"".join(parts)
    assert 512 * path.stat().st_blocks < MIB


async def test_written_blocks_are_equal_before_and_after_a_restore(job):
    group = await job.start()
    for index in (0, 3, 40, 41):
        await group.contents.write(1, index * MIB + 5, b"record")
    await group.contents.truncate(1, 41 * MIB)
    for _ in ("dirty", "restored"):
        assert sorted(group.contents.list_blocks(1, range(100))) == [0, 3, 40]
        assert group.contents.list_blocks(1, range(2, 4)) == [3]
        group = await job.restore(await job.take_checkpoint())
