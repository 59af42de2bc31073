# Review of the tests that changed after `9ce8c3fc`

A reviewer (a language model) who wrote none of the changes read every changed, moved or removed test, and ran the doubtful ones in their old form on the new code.

## Loosened, and restored

| Test | What it had lost |
|---|---|
| `test_parallel_output.py`, now `test_transfers_with_gaps_take_few_calls` | The bound for each range is stricter, but no test had the small case. `test_small_collective_transfer_with_gaps_takes_few_calls` has 200 calls for 4,000 ranges again, in a job. The old form wrote to a plain directory, which has no lists, and still makes 4,009 calls. In a job that is only `/dev/shm`. |
| The two tests of a checkpoint in `test_message_memory.py` | They were unchanged, but `save()` without a callback no longer reads any payload. They now read all of it. |
| `test_link_to_an_input_is_copied_or_named` | The directory store. It runs on all three. |

All three pass without a change of the product.

## As strict as before

| Test | Old form | Why |
|---|---|---|
| `test_takeover_succeeds_during_a_large_append` | Passes | The append is twice as large, the takeover must end during the outage, and the bytes are compared. |
| `test_wait_for_the_store_that_no_freeze_can_end...` | Kept | A page fault was added, since the append now ends. |
| `...overdraft_is_bounded` | Kept | It has the old bound, and a second one for an outage. |
| OPS-305's | | The refusal remains tested, for a file that an earlier step has closed. |
| `test_half_sent_message_continues_at_its_offset` | Fails its precondition | A send now waits at offset 0. The new first message opens the window, and the assertions are the same. |
| `test_published_file_never_goes_back` | Fails | It restored an older commit without a revocation, which no job does. |
| `test_notice_to_most_nodes_during_the_final_output...` | Fails | Instances now last until the outcome, so its notice came after the publication. |
| `test_every_routine_has_a_route_or_a_handler` | Fails | `MPI_Win_post` and `MPI_Win_start` need both, for images of format 3. The reviewer changed it to expect exactly those two. |
| The slow node's move | Passes | It has a second duration. |
| Hedging, the simulator's invariants and mutations | | Only additions. A revocation is excused only after the new fault `lost_chunk`. |
| `signal_targets.c` | | Each old kind of signal has as many rounds or more. `flock` keeps the other thread stopping, since a write to `/dev/null` no longer does. |
| `test_publication_requests.py`, `test_queries.py`, `test_private_directories.py`, `test_name_service.py`, `test_killed_launchers_lines.py` | | The same or larger workloads, with the same or tighter bounds. |

## New tests

241 of them ran on two loaded cores, without a failure. None asserts a speed.

The tests that replace engines every 20 to 50 ms barely advance under load: one made 2,139 cuts in 109 s, against a timeout of 240 s. Their interval now grows after 150 cuts, and that one takes 14 s under a similar load. Earlier tests keep their interval.

The kills of `test_early_loads.py` have about 3 s to hit the load. With a delay of 12 s they miss it, and the test still passes.

A second independent tester (a language model) found the longer interval after 150 cuts weaker: one test made about 200 cuts instead of 600. The interval now grows only after 120 s, which no run has reached.
