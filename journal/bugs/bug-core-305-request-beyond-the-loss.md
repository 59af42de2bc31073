# CORE-305: a request after a rollback waited for a step beyond its own

Found by CI, in the fix of CORE-101, before any release. `verify` hung for programs without `job.run`: its ranks wait at a gate, well beyond the interrupted step, where no running time passes.

**Cause.** The step that a request names counted as an interrupted one, which a commit must pass.

**Fix.** A commit must only reach it, unless the request precedes the loss.

**Tests.** `test_only_a_request_before_the_loss_must_pass_its_own_step` in `tests/protocol/test_lost_work.py`, and `tests/verify/test_programs.py`.
