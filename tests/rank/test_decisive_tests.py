"""A test for a file that ends a loop changes a result, unless the loop is a wait."""

import pytest

from tideover.rank.files.decisive_tests import is_decisive


@pytest.mark.parametrize(("statement", "expected"), [("u += 1", True), ("time.sleep(1)", False)])
def test_break_is_decisive_unless_its_loop_sleeps(tmp_path, statement, expected):
    path = tmp_path / "model.py"
    path.write_text(f"for name in names:\n    if exists(name): break\n    {statement}\n")
    assert is_decisive(str(path), 2) == expected
