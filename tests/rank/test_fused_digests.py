"""The digests that a capture computes while it copies are those of the finished piece's parts."""

import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from tideover.errors import ProgramError
from tideover.rank.compiled.restart_files import RestartIndex, RestartSection, describe_files
from tideover.rank.piece import PieceLabel, PieceReader, PieceWriter
from tideover.state.codec import encode_state, read_state
from tideover.store.digests import PART_BYTES, compute_part_digest, get_part

LABEL = PieceLabel("job", "checkpoint", 0)
SIZES = [5, 3 * PART_BYTES + 1, PART_BYTES, 2 * PART_BYTES + 7]


def write_piece(state):
    writer = PieceWriter(LABEL, 1, Mock(byte_count=0, write_to=lambda buffer: None), state)
    digests = writer.write_to(piece := memoryview(bytearray(b"\xff" * writer.byte_count)))
    assert digests == {index: compute_part_digest(get_part(piece, index)) for index in digests}
    return PieceReader(piece, LABEL).state, digests


def create_section(directory: Path):
    tree = {path.name: path.stat() for path in directory.iterdir()}
    index = RestartIndex(False, False, tuple(describe_files("restart", directory, tree)))
    return RestartSection(index, {"restart": directory})


def test_state_is_hashed_where_a_part_lies_inside_one_array():
    generator = np.random.default_rng(0)
    state = {str(size): generator.integers(256, size=size, dtype=np.uint8) for size in SIZES}
    section, digests = write_piece(encode_state(state))
    np.testing.assert_equal(read_state(section), state)
    assert len(digests) == 3


def test_restart_files_are_hashed_as_they_are_read(tmp_path):
    contents = list(map(os.urandom, SIZES))
    for index, content in enumerate(contents):
        (tmp_path / str(index)).write_bytes(content)
    section, digests = write_piece(create_section(tmp_path))
    assert all(content in bytes(section) for content in contents)
    assert sorted(digests) == [1, 2, 5]


@pytest.mark.parametrize("size_change", [-PART_BYTES, -1, 1])
def test_restart_file_that_changes_its_size_is_refused(tmp_path, size_change):
    (tmp_path / "file").write_bytes(bytes(3 * PART_BYTES))
    section = create_section(tmp_path)
    os.truncate(tmp_path / "file", 3 * PART_BYTES + size_change)
    with pytest.raises(ProgramError, match="changed during a checkpoint"):
        write_piece(section)
