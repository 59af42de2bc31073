# Review of the changes that nobody had reviewed (KB-66, KB-67)

By a reviewer (a language model) who wrote none of them. It read each change, and ran the cases named here.

| Change | Verdict |
|---|---|
| `c5f18bcc`: a simulated group leaves its links unread in a hold | Sound. `MpiService.save` stops reading too, and a new generation drops the messages in both. No invariant changed. The simulator has had a file server since [KB-1](bugs/bug-kb-1-append-survives-rollback.md). |
| `45fbceac`: no deadlock while a timer or a child can wake a thread | Sound: it only withdraws diagnoses. Any handler of SIGALRM hid a deadlock, but the tracer now knows whether an alarm is armed. |
| `df58a738`: variables under `--pre` | Incomplete. The shell also reset three variables, which is [fixed](bugs/bug-kb-67-shell-variables.md). It still sets `PWD` to the real directory. |
| `839111dd`: a mock's poll interval | Sound. No assertion changed. |
| `06f14a36`: the soak waits longer for its end | Weaker, and not restored. A hang and a wrong result still fail, but a job that stays slow after its faults may pass. The soak reports no bound for that. |
| `2861fa29`, `1ad59790`: the soak's traces | Stricter: faults start after 1 s, and in switches too. With `--shards` each job gets only its share of the faults, so that does not replace one long soak. |
| `5d9064f0`: the audit's isolated faults | Stricter. The removed checks of notices are among the new ones. |
| `4e223daf`: the audit accepts output of a revoked commit | Weaker, but it is what the manual promises. It excuses only work between the previous recovery and that commit's capture. |
| `faad8b76`: races of six tests | As strict. Each waits for a precondition or repeats a case. The added reason for a skip is a property of the CPU. |
| `84014063`: the interval of cuts | Stricter than before it. A test with `backs_off` has the original interval for 120 s. |
| `56eb7e32`: a cache of 52.4 MB instead of 49.6 | Within the manual, but for another reason than it gave: the client's libraries are no state, and count towards the fixed 400 MiB. [CI-3](bugs/bug-ci-3-stale-image-size.md) and the test now say so, with the same size. |
| `9ce8c3fc`: the case `rank` of `test_lost_work_directory_is_a_fault_of_the_node` | The first case is unchanged. The new one depended on speed: ranks that reached the last gate, after about 10 s, made no further call, and the test timed out. A delayed removal reproduced that. The call is now repeated at the gate, and the test passes with that delay. |
| The corpus in place of the end-to-end tests | Checked only for the tests of bugs: [dropped fixes](dropped-fixes.md). |

Not read: the rewrite of the audit in `6136a906`, and its changes in `782a6119`, `3c22dfa4` and `175cbdec`.

## The changes that followed from this review

By a second reviewer (a language model), who wrote none of them. Its runs were on 3 cores of a machine with a load of 80 to 110.

| Change | Verdict |
|---|---|
| `409b6cea`: summaries of receipts | Sound, and in the stored format's page. The result equalled a plain merge in 60 random histories with late and removed receipts and damaged summaries. Four concurrent publishers lost no path, and receipts that `bba3f8ca`'s code wrote were summarized. A damaged receipt prevents further summaries, which costs only time. |
| `793cc2fb`: the audit excuses an unlogged upload | Too wide. Constructed events showed that it hid a memory commit with one copy, if the bundle was later fetched from the store and its upload's events were lost. It now applies only to a commit that names no holder, with a test; nobody else has reviewed that. A store commit before an unlogged upload still counts only as unverified. |
| `test_capacity.py` | Stricter: the nodes die at their deadlines again. 4 of 4 runs each. A stall of a few seconds still fails them, which only `exclusive` guards against. |
| `test_job_end.py` | No assertion changed, and the fault cannot miss the flush. But images are larger than the states for which 1 MB/s was chosen: the cases took 106 to 165 s, of pytest's 300 s, and the longer two run all that time with a failure timeout of 3 s. Each passed its one run. |
| `test_file_waits.py` | Stricter. The takeover must end while the store is suspended, for either rank, and the call runs once. It no longer has a deadline of 8 s, which only the expected failure needed. The lost work directory keeps its assertions. Each passed its one run. |
| `test_scenarios.py` | Stricter: seed 0 is checked instead of skipped, in virtual time. |
| `test_node_capacity.py` | The same 52,400,000 bytes. |
| `test_corpus.py` | Only adds a batch, which passed. The others keep their entries. |
