"""Open bugs: the file tables grow with a job's output."""

import pytest

from tests.known_issues.support import MIB, run_storage_job
from tideover.filesystem.publication.output_tree import FileContents


@pytest.mark.xfail(strict=True, reason="EXT-9: a takeover decodes the rows of all output")
def test_load_does_not_decode_the_rows_of_unused_files(tmp_path):
    """Each row stands for 1 MiB of output, and stays in the server's memory."""
    block_count = 1000

    async def count_decoded_rows(job):
        group = await job.start()
        for index in range(block_count):
            await group.contents.write(1, index * MIB, b"1")
        group = await job.restore(await job.take_checkpoint())
        return len(group.contents._blocks._rows)

    assert run_storage_job(tmp_path, count_decoded_rows) < block_count // 2


@pytest.mark.xfail(strict=True, reason="KB-53: at the finish the first node decodes all names")
def test_no_group_decodes_all_names(tmp_path, monkeypatch):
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
    assert max(decoded_counts, default=0) < file_count // 2
