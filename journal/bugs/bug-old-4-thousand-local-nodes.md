# OLD-4, KB-56: 1,000 nodes on one machine failed with default settings

- **Found by.** An independent tester (a language model).
- **Symptom.** False losses, rollbacks and exhausted memory before the first step.
- **Cause, fix and figures.** See [the decision](../thousand-local-nodes.md).
- **Cost.** Above about 400 local nodes on 32 cores, a silent loss is found later: after 32 s at 1,000. The ninth simultaneous loss of a local node that still exists is replaced one failure timeout later.
- **Tests.** `test_false_losses_start_few_replacements`, `test_many_nodes_share_their_sandbox_code_but_no_secret` and `test_reclaims_a_squeeze_and_losses`. None runs 1,000 nodes.
- **Open (KB-56).** A node has about 21 threads, so a `pid_max` of 32,768 is near.
