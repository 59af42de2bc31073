"""A timer in a log is no result, however it is padded."""

import time

import pytest

from tideover.rank.compiled.log_comparison import has_changed_result, has_equal_records


@pytest.mark.parametrize("line", ["cpu time:\t%s", "%s   seconds elapsed"])
def test_padded_timer_is_no_changed_result(tmp_path, line):
    (job_path := tmp_path / "job").write_text(line % "0.123456")
    (trial_path := tmp_path / "trial").write_text(line % "0.234567")
    assert has_equal_records(job_path, trial_path, time.time())
    assert not has_changed_result(job_path, trial_path)
