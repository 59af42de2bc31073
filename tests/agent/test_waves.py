import math

import pytest

from tideover.protocol.takeover_policy import compute_wave_size


@pytest.mark.parametrize("step_seconds", [0.5, 1.0, 1.6, 5.0])
def test_waves_keep_the_link_busy_during_long_steps(step_seconds):
    """Each wave waits for a step boundary. The lab's 48 pieces need the link for 12.8 s."""
    piece_seconds = 12.8 / 48
    size = compute_wave_size(48, step_seconds, capture_seconds=0.01, piece_seconds=piece_seconds)
    wave_seconds = math.ceil(size * piece_seconds / step_seconds) * step_seconds
    assert size * piece_seconds / wave_seconds >= 0.5


def test_short_steps_balance_captures_against_lag():
    assert compute_wave_size(48, step_seconds=0.01, capture_seconds=0.75, piece_seconds=0.25) == 12
