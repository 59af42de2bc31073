# OPS-108: `export` could not read what `checkpoint` had confirmed

**Found by** an independent tester (a language model).

**How it showed.** With steps above 5% of `--max-loss`, `checkpoint` confirmed step N and `export --step N` failed. Some of the checkpoints of `--keep` were unreadable too.

**Cause.** A cut does not wait for the end of such a step, and neither the request nor `--keep` looked at where it was.

**Fix.** Under `job.run` a request waits for the commit at the next boundary, and `--keep` retains no other. If that takes twice as long as the longest recent step, no step has ended yet, or the job waits for nodes, the command returns with a checkpoint inside
the step, and says so. Without `job.run` a boundary may never come, so `export` writes the files of any checkpoint.

**What failed.** A wait without a timeout never returned for a rank that blocks inside a step.

**Tests.** `tests/simulation/test_save_requests.py`, `tests/protocol/test_lost_work.py`, `tests/end_to_end/test_export_without_steps.py`.

**Cost.** The command can wait for the rest of a step.
