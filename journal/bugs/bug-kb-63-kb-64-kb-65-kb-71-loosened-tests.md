# KB-63, KB-64, KB-65 and KB-71: fault tests that had been loosened

Found by reviewers (language models). All runs were on 3 cores of a machine of 32 with a load of 40 to 190. No restored test needed a change of the product.

| Id | Test | Now |
|---|---|---|
| KB-63 | The squeeze with notices, and the pause without packing | They kill at the deadlines of 5 s and 3 s again: 5 of 5 each. A longer stall rightly costs a rollback, so they are exclusive. The squeeze's other form stays, since it also forbids a repeated step. |
| KB-64 | Two tests of `test_job_end.py` | They flush at 1 MB/s again: 5 of 5 each, in 100 to 180 s, most of it waiting. |
| KB-64 | `test_node_of_discarded_job_does_not_overwrite_output` | Unchanged. It has four times the rate and the bytes, so its publication lasts as long. |
| KB-65 | The default policy | `test_default_policy_starts_a_shadow_on_a_slow_link`: 5 of 5. The tests of switches still force their shadow. |
| KB-65 | The staggered burst | It already required one hold again. |
| KB-65 | Seed 0 of the delegation | It must resume from its hold's step, with no takeover: no replacement boots before the deadline. |
| KB-71 | The documented cache | It already had 5.2 times the state instead of 7.4. |
| KB-71 | The flush reserve | `test_budget_leaves_room_for_the_buffers_of_a_flush` |

## Open

- **KB-64: the large job** still ends 26 steps after its faults. With 250 steps and 24 nodes it passed its one run, in 202 s. CI has 128 nodes, which took 298 s earlier and do not fit on these cores.
- **KB-64: a wait** still has 200 s, where one harness had 120. All fault tests share it, and five runs of all did not fit on these cores. It was not tried.
- **KB-71:** the audit calls no `export` or `clean` during overlapping faults, and no independent run has covered faults on S3, swap, `O_DIRECT` or compressed pages.
