# CORE-206: a lasting partition of both holders stalled the job for ever

**Found by** an independent tester (a language model).

**How it showed.** A node and its partner were cut off from the other three nodes, and all five reached the store. After 60 failure timeouts the job was still recovering, with no message.

**Cause.** The coordinator waits for holders that write heartbeats, and they wait for a directive.

**Fix.** The coordinator's heartbeat in the store names one cut-off holder for each missing bundle, which uploads it. The job resumes from the commit, and the holders exit later. `status` names them.
The holders do not decide that by themselves, since two would upload the same bundle, and all would upload what the other side already has.

**Test.** `tests/simulation/test_revocation.py`. `test_cut_off_nodes_stay_while_they_have_the_only_copies` had required the stall. It still requires that no holder exits before the store has the commit.
