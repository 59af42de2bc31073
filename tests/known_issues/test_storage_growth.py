"""Open bugs: holes are filled, and the file tables grow with a job's output."""

import pytest

from tests.filesystem.harness import Job
from tests.harness.commands import require_precondition
from tests.known_issues.support import MIB, run_storage_job
from tideover.filesystem.publication.output_tree import FileContents
from tideover.filesystem.tables import TableSet

HOLE_BYTES = 32 * MIB


@pytest.mark.xfail(strict=True, reason="FIELD-14: the run directory reports no holes")
def test_run_directory_reports_the_hole_of_a_sparse_file(kernel_support, tmp_path):
    """`tar --sparse` and `cp` look for holes only in a file with fewer blocks than bytes."""
    with Job(tmp_path.resolve(), 1) as job:
        job[0].run("descriptor = os.open('field', os.O_RDWR | os.O_CREAT)")
        job[0].run(f"os.pwrite(descriptor, b'record', {HOLE_BYTES})")
        allocated_bytes = job[0].run("512 * os.fstat(descriptor).st_blocks")
        data_offset = job[0].run("os.lseek(descriptor, 0, os.SEEK_DATA)")
    assert allocated_bytes < HOLE_BYTES // 2 < data_offset


@pytest.mark.xfail(strict=True, reason="KB-62: a sparse file is published at its full size")
def test_published_file_keeps_its_hole(tmp_path):
    async def publish_sparse_file(job):
        group = await job.start()
        await group.contents.write(group.add_file("field", HOLE_BYTES), 0, b"record")
        await job.commit(is_final=True)

    run_storage_job(tmp_path, publish_sparse_file)
    status = (tmp_path / "store" / "output" / "field").stat()
    require_precondition(status.st_size == HOLE_BYTES, "the file is published")
    assert 512 * status.st_blocks < HOLE_BYTES // 2


@pytest.mark.xfail(strict=True, reason="EXT-9: a merge or a decode grows with the job's output")
def test_segments_of_the_file_tables_have_a_bounded_size():
    """Each row stands for 1 MiB of output. A cut merges, and a takeover decodes, whole segments."""
    tables, largest_sizes = TableSet(), []
    blocks = tables.open_table("blocks", int, bytes)
    for first_index in range(0, 400_000, 25_000):
        for index in range(first_index, first_index + 25_000):
            blocks[index] = index.to_bytes(32)
        largest_sizes.append(max(map(len, tables.save())))
    assert largest_sizes[-1] < 2 * largest_sizes[3]


@pytest.mark.xfail(strict=True, reason="KB-53: at the finish each node decodes all names")
def test_groups_decode_only_their_share_of_the_names(tmp_path, monkeypatch):
    group_count, file_count, decoded_counts = 8, 64, []
    list_files = FileContents.list_files

    def count_and_list_files(contents):
        files = list_files(contents)
        decoded_counts.append(len(files))
        return files

    async def publish_files(job):
        await job.start(group_count=group_count)
        for index in range(file_count):
            await job.groups[index % group_count].create_file(f"result-{index}", b"1")
        await job.commit(is_final=True)

    monkeypatch.setattr(FileContents, "list_files", count_and_list_files)
    run_storage_job(tmp_path, publish_files)
    assert sum(decoded_counts) < file_count * group_count // 2
