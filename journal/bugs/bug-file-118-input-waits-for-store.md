# FILE-118: in an outage, the first read of an input blocked the job and its takeover

Found by an independent tester (a language model), with a model that opens the next forcing file in each step. A reclaim with a ready spare repeated 36 steps.

**Cause.** The first read of a span waited for its record in the store, also if the launch's index already had its digest. A freeze waited for that read.

**Fix.** After 2 s, and at once while earlier ones are unrecorded, such a span is verified against the index and recorded in the background. The files' piece lists the unrecorded spans, so a replacement records them.
A read without such a digest, and the first lookup or listing in an unrecorded directory, still wait for the store, but [can be frozen](../waits-in-file-calls.md).

**Tests.** `test_inputs_are_read_in_an_outage_and_stored_after_a_restore` in `tests/file_storage/test_waits.py`, and `tests/faults/test_file_waits.py`.

**Cost.** The input records of a piece have a new field. If such an input changes before the store has its copy, the job stops and names it.
