"""KB-53: at the finish only the first group decodes the names of all files."""

from tests.file_storage.harness import on_all_stores
from tideover.filesystem.publication import final_plan
from tideover.filesystem.publication.output_tree import FileContents


@on_all_stores
async def test_groups_decode_only_their_share_of_the_tables(job, monkeypatch):
    monkeypatch.setattr(final_plan, "MIN_SHARE_BYTES", 1)
    group_count, listing_trees, opened_tables = 8, [], set()
    list_files, open_tables = FileContents.list_files, FileContents._open_tables

    def record_listing(contents):
        listing_trees.append(contents)
        return list_files(contents)

    def record_tables(contents, group):
        opened_tables.add((contents, group))
        return open_tables(contents, group)

    await job.start(group_count=group_count)
    expected = {f"results/{index}": b"%d" % index for index in range(64)}
    for index, (name, data) in enumerate(expected.items()):
        await job.groups[index % group_count].create_file(name, data)
    monkeypatch.setattr(FileContents, "list_files", record_listing)
    monkeypatch.setattr(FileContents, "_open_tables", record_tables)
    await job.commit(is_final=True)
    assert job.read_files() == expected
    assert len(listing_trees) == 1
    assert len(opened_tables) < 3 * group_count
