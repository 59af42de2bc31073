"""The agent's side of agreeing on a step."""

import os
from unittest.mock import Mock

from tideover.agent.ranks.captures import Captures
from tideover.rank import messages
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


def test_rank_that_waits_for_its_buffer_is_due_and_has_not_missed_the_cut():
    """Its peer has captured and is blocked in the next step, which is no deadlock either."""
    words, descriptor = create_shared_words(2)
    os.close(descriptor)
    ranks = [Mock(index=index, words=words.ranks[index], has_exited=False) for index in range(2)]
    context = Mock()
    context.cache.pool.take_free.side_effect = [Mock(), None]
    context.tasks.start.side_effect = lambda allocation: allocation.close()
    captures = Captures(context, "instance", 0, words, ranks, Mock())
    captures.start(Mock(checkpoint_id="id", step=60))
    for rank, blocked_call in zip(ranks, ["Allreduce", None], strict=True):
        rank.words[STEP], rank.blocked_call = 60, blocked_call
    assert captures.has_missed(ranks[0])

    captures.handle(ranks[0], messages.Captured("id", 60, False, 0, 1, 0.0, 0))

    assert list(map(captures.is_due, ranks)) == [False, True]
    assert list(map(captures.has_missed, ranks)) == [False, False]
