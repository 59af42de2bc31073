"""The rank's side of agreeing on a step."""

import os
from unittest.mock import Mock

from tideover.rank import messages, protected_job
from tideover.rank.shared_words import create_shared_words


def test_late_capture_of_a_cancelled_cut_does_not_pass_the_next_limit(monkeypatch):
    monkeypatch.setattr(protected_job, "install_mpi4py", Mock())
    words, descriptor = create_shared_words(1)
    os.close(descriptor)
    link = Mock(is_held=False, load_request=None, wave_requests=[], wave_count=0)
    link.words = words.ranks[0]
    stepper = Mock(step=60, create_piece=Mock(return_value=Mock(byte_count=0)))
    stepper.encode_state.return_value.unused_placements = {}
    job = protected_job.ProtectedJob(link, stepper, words.limit)
    words.limit[0] = 60

    def capture(step):
        job._capture(False, messages.CaptureRequest("id", step, False, 0, 1), None)

    capture(59)
    assert not job._may_step()
    capture(60)
    assert job._may_step()
