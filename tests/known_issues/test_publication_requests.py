"""Open bugs: the publication of `output/` makes too many requests, and too few at once."""

import random
from unittest.mock import MagicMock, patch

import pytest

from tests.harness.commands import require_precondition
from tests.known_issues.support import MIB, run_storage_job
from tideover.filesystem.publication.manifests import map_ahead


@pytest.mark.xfail(strict=True, reason="EXT-8: a large file is published through 4 reads at once")
def test_many_chunks_of_a_file_are_requested_before_the_first_is_awaited():
    """With S3's latency of 100 ms, each further read of 1 MiB in flight adds 10 MB/s."""
    parts, remaining = MagicMock(), iter(range(256))
    parts.__len__.return_value, parts.__iter__.return_value = 256, remaining
    next(map_ahead(bytes, parts))
    requested_count = next(remaining, 256)
    assert requested_count >= 16


@pytest.mark.xfail(strict=True, reason="LIMIT-110: each small file downloads a whole chunk")
def test_small_files_are_published_without_reading_many_times_their_size(tmp_path):
    """The names sort by station, and the chunks have the files in the order of the steps."""
    station_count, step_count, file_bytes = 32, 32, MIB // 32
    generator, read_sizes = random.Random(0), []

    async def publish_files(job):
        group = await job.start()
        for step in range(step_count):
            for station in range(station_count):
                await group.create_file(f"{station:02}-{step:02}", generator.randbytes(file_bytes))
        get = job.store.get

        def count_and_get(*arguments, **keywords):
            data = get(*arguments, **keywords)
            read_sizes.append(len(data or b""))
            return data

        with patch.object(job.store, "get", count_and_get):
            await job.commit(is_final=True)
        return len(job.store.list_keys("output"))

    file_count = run_storage_job(tmp_path, publish_files)
    require_precondition(file_count == station_count * step_count, "all files are published")
    read_factor = sum(read_sizes) / (file_count * file_bytes)
    assert read_factor < 3


@pytest.mark.xfail(strict=True, reason="LAB-3: at the finish every node lists all of output/")
def test_listings_of_the_output_do_not_grow_with_the_number_of_groups(tmp_path):
    group_count = 8

    async def count_listings(job):
        await job.start(group_count=group_count)
        for group in job.groups:
            await group.create_file(f"result-{group.index}", b"1")
        with patch.object(job.store, "list_keys", wraps=job.store.list_keys) as list_keys:
            await job.commit(is_final=True)
        return sum(call.args == ("output",) for call in list_keys.call_args_list)

    listing_count = run_storage_job(tmp_path, count_listings)
    assert listing_count < group_count
