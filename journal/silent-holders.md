# A silent holder is awaited in proportion to the loss

**Problem (KB-3).** If all holders of a piece were paused for 30 s while replacements were ready, the job gave up everything since its last flush, which can be an hour.

No rule keeps every such commit. A run in which the holders are lost equals, up to any instant, one in which they return just after it. The first must go on at some instant, so the second has revoked by then.

| Option | Result |
|---|---|
| Wait two failure timeouts | As before. The wait has no relation to what is at stake. |
| Revoke, and commit the checkpoint again when its holders return | Reasoned about, not built. The job would jump forward, which nothing else does: a printed line that is undone and never repeated cancels a later equal one, the new branch's `cut_number` may be higher, and the checker orders generations by epoch. Without steps, nothing says which branch is further. |
| **Wait for a quarter of the time that the revocation would undo, up to half of `--max-loss`** | Chosen. With an hour at stake and the defaults, holders may be silent for 5 minutes. If they are lost, the loss is at most a quarter higher. |

The wait applies only if the coordinator has itself seen a holder of every missing bundle go silent, with its connection open and without a notice. So it does not delay a resume, a storm, or the recovery from killed processes.
A coordinator that is elected because its predecessor was one of the silent holders has not seen that, and waits for two failure timeouts.

**Test.** `test_commit_survives_paused_holders_beside_ready_spares`.
