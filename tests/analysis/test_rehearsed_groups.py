"""`tideover check` counts a group as rehearsed only if all its ranks were."""

from tideover.analysis.checker.state_checks import _find_rehearsed_groups
from tideover.protocol.history import StateChecked


def test_incomplete_rehearsal_at_another_step_is_counted():
    passed = StateChecked("1-0-0", 0, "rehearsal", 17, 2, rank=0)
    incomplete = StateChecked("1-0-0", 0, "rehearsal", 18, 0, rank=1)
    assert _find_rehearsed_groups([passed]) == {0}
    assert not _find_rehearsed_groups([passed, incomplete])
