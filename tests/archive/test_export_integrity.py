"""An export changes no value, and is durable when the command returns."""

import os

import pandas as pd
import pytest

from tideover.archive.export import _stage_files
from tideover.archive.variables import list_variables

LARGE_INTEGER = 2**53 + 1


@pytest.mark.parametrize(
    "column",
    [pd.array([LARGE_INTEGER, None], "Int64"), pd.Categorical.from_codes([0, -1], [LARGE_INTEGER])],
    ids=["nullable", "categorical"],
)
def test_large_integer_beside_missing_value_is_exact(column):
    state = {"series": pd.Series(column), "table": pd.DataFrame({"a": column}, pd.Index(column))}
    values = {item.name: item.array.tolist() for _, item in list_variables(state)}
    for name in ("series.data", "table.columns.a", "table.index"):
        assert values[f"{name}.data"][0] == LARGE_INTEGER
        assert values[f"{name}.mask"] == [False, True]


def test_files_are_synced_before_their_rename_and_directories_after(tmp_path, monkeypatch):
    directory, calls = tmp_path / "exported", []
    path = directory / "rank-0.npz"
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: calls.append((os.fstat(descriptor).st_ino, path.exists()))
    )
    with _stage_files(directory) as staging_directory:
        (staging_directory / path.name).write_bytes(b"1")
    assert calls == [(item.stat().st_ino, item != path) for item in (path, directory, tmp_path)]
