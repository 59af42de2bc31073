"""Divides the final publication into shares of equal cost, one for each group."""

import math
from collections.abc import Mapping, Set

import msgspec

from tideover.filesystem.publication.file_writer import FileRange, split_file
from tideover.filesystem.publication.output_tree import OutputTree, TreeShare
from tideover.store.base import SharedUpload

MAX_SHARE_COUNT = 64
FILE_COST_BYTES = 1 << 20  # A file's requests take about as long as these bytes.
MIN_SHARE_BYTES = 32 << 20


class Share(msgspec.Struct, omit_defaults=True):
    """One group's work.

    Attributes:
        new_paths: Files that `output/` lacks.
        replaced_paths: Files that it has with other bytes.
        compared_ranges: Those of files that it may have with the right bytes.
        parts: The indices of the parts to write, for each of the plan's uploads.
        encoded_tree: The `TreeShare` of all these, which only its group decodes. Format 3 has none.
    """

    new_paths: list[str] = []
    replaced_paths: list[str] = []
    compared_ranges: list[FileRange] = []
    parts: dict[str, list[int]] = {}
    encoded_tree: bytes = b""

    def decode_tree(self) -> TreeShare | None:
        return (
            msgspec.msgpack.decode(self.encoded_tree, type=TreeShare) if self.encoded_tree else None
        )


class FinalPlan(msgspec.Struct, frozen=True):
    """`uploads` are those of the files that several shares write, by path."""

    shares: list[Share]
    uploads: dict[str, SharedUpload]


def compute_share_bytes(tree: OutputTree, group_count: int) -> int:
    """Return the cost of a share, in bytes."""
    total_bytes = sum(FILE_COST_BYTES + tree.get_size(path) for path in tree.files)
    return max(MIN_SHARE_BYTES, math.ceil(total_bytes / min(group_count, MAX_SHARE_COUNT)))


def divide_work(
    tree: OutputTree,
    share_bytes: int,
    stored_paths: Set[str],
    compared_paths: Set[str],
    uploads: Mapping[str, SharedUpload],
) -> list[Share]:
    """Return at least one share. Each has files that are adjacent in the order of the chunks."""
    shares, assigned_bytes = [Share()], 0

    def select_share(cost_bytes: int) -> Share:
        nonlocal assigned_bytes
        if assigned_bytes + cost_bytes // 2 >= len(shares) * share_bytes:
            shares.append(Share())
        assigned_bytes += cost_bytes
        return shares[-1]

    for path in sorted(tree.files, key=lambda path: (tree.locate_file(path), path)):
        size = tree.get_size(path)
        if path not in compared_paths and path not in uploads:
            share = select_share(FILE_COST_BYTES + size)
            (share.replaced_paths if path in stored_paths else share.new_paths).append(path)
            continue
        for index, item in enumerate(split_file(path, size)):
            share = select_share(item.end - item.start + (0 if index else FILE_COST_BYTES))
            if path in uploads:
                share.parts.setdefault(path, []).append(index)
            else:
                share.compared_ranges.append(item)
    for share in shares[1:]:  # The first group has the whole tree.
        compared = (item.path for item in share.compared_ranges)
        paths = {*share.new_paths, *share.replaced_paths, *share.parts, *compared}
        share.encoded_tree = msgspec.msgpack.encode(tree.select_share(paths))
    return shares
