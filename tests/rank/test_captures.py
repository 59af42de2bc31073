"""The agent's side of agreeing on a step."""

import os
from unittest.mock import Mock

from tideover.node.captures import Captures
from tideover.rank.shared_words import STEP, create_shared_words


def test_limit_lies_beyond_a_cancelled_cut():
    """A rank can read the cancelled request first, after which it passes a limit at that step."""
    words, descriptor = create_shared_words(1)
    os.close(descriptor)
    words.ranks[0][STEP] = 9
    captures = Captures(Mock(), "instance", 0, words, [], Mock())
    captures.set_limit("first")
    cancelled_step = words.limit[0]
    captures.start(Mock(checkpoint_id="first", step=cancelled_step))
    captures.cancel()

    captures.set_limit("second")

    assert words.limit[0] > cancelled_step > 9
