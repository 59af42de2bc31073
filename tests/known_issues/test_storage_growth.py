"""Open bugs: the file tables grow with a job's output."""

import pytest

from tests.known_issues.support import run_storage_job
from tideover.filesystem.publication.output_tree import FileContents
from tideover.filesystem.tables import TableSet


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
