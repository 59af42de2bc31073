# KB-1: a held group's files could change

Found by reading, after a simulator seed had shown the same for messages. An independent tester (a language model) traced it to unconfirmed messages. It never showed in a job.

**Cause.** A resumed rank's first file call could overtake the agent's message that its server has left the hold. It then passed the fence of a peer that was still held.
That peer enters the next generation without a load, so an append survived the rollback and was repeated.

The review of `82e9a235` found a second gap: only calls waited at the fence. A held server's collector asks its peers whether an unlinked file is still open. After the reply of a peer that had resumed and closed it,
the server would delete a file that the checkpoint's images have open.

**Fix.** The server confirms each change of its hold. Until it has confirmed the end, the agent queues every message to the supervisor. Replies wait at the fence too.

**Tests.** `test_no_rank_leaves_a_hold_before_its_file_server` in `tests/faults/test_file_waits.py`, `tests/filesystem/test_held_group.py`, and two mutations in `tests/simulation/test_files.py`.

**Cost.** One round trip on a local socket at the end of a hold.
