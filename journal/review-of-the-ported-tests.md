# Review of the ported tests

An independent reviewer (a language model), who wrote none of the port, compared the tests of `f3201bc6` with those of `abdf0b4d`. The rule: a fault test's limits, timing,
workload and seed may not be relaxed to make it pass. All figures are measured. Paths are below `tests/`.

## Method

A script matched the test functions by name. The reviewer read the diffs of the surviving test files of the directories below, and ran the suspect cases in their old form on the new code.

| Directory | Before | After | Unchanged | Name gone or changed |
|---|---|---|---|---|
| `faults` | 71 | 78 | 27 | 7 |
| `simulation` | 155 | 142 | 112 | 25 |
| `protocol` | 53 | 50 | 44 | 6 |
| `end_to_end` | 266 | 66 | 20 | 213 |
| `store` | 154 | 153 | 135 | 2 |
| `cli` | 52 | 66 | 24 | 5 |
| `launcher` | 56 | 55 | 40 | 2 |
| `agent` | 101 | 97 | 68 | 13 |
| `fleet` | 59 | 56 | 46 | 5 |
| `archive` | 58 | 35 | 15 | 37 |
| `compatibility` | 15 | 26 | 4 | 9 |

**Not reviewed:** whether each program of the deleted files of `end_to_end` and `archive` has a corpus entry, the rewritten `end_to_end/test_node_signals.py` and `compatibility` beyond their
test names, and the simulator's new model of the ranks.

## Changes that hid a regression

| Test | Change | Finding | Now |
|---|---|---|---|
| `cli/test_input_directory` | It edited a file instead of adding one. | After a file was added to an `--input` directory, the same command gave the finished job's old result with exit code 0. | **Fixed**, and the case is back. A resume still accepts the file, which the ranks do not see. |
| `end_to_end/test_logs`, `archive/test_import`, `store/test_invalid_responses` | They no longer expect `clean` to list or delete chunks. | `clean` keeps all chunks of a new job. A model that overwrote 0.6 MB of output in 300 steps left 53 MB. | **Open.** Only `--final-state` frees them. No data is lost. |
| `test_staggered_burst_with_enough_spares_holds_the_job_once` | Deleted with live takeover, though it had a case for copies. | Notices 1.5 s apart cause two holds in 7 of 24 seeds, and did in none. The replay of set-up used to delay the first hold. No step is lost. | **Weaker.** `simulation/test_takeovers.py` requires one hold at 0.1 s, and at most two at 1.5 s. |
| `end_to_end/test_process_boundaries` | A resume with another value of a variable is accepted. | The job keeps the first value, so it is exact. A resume does not say so. | A decision, which the manual must state |

## Tests that were lost or had become empty, and pass again

| Test | Why it needed repair |
|---|---|
| `agent/test_numba_cache` | Its spare had another launch directory, which is now a reason for refusal, and the test accepted a refusal. The spare has the same path now, and must take over. |
| `test_loss_of_either_side_at_any_point` | Deleted with live takeover. It is in `simulation/test_takeovers.py`. |
| A stuck replacement with no idle node | The first half of a test in `protocol/test_races.py` |
| An error in the final publication with `--skip-final-flush` | Its old cause is no error any more. `end_to_end/test_finish.py` has another. |
| An import with a notice, with a corrupt chunk, and with a source that retires the checkpoint | They needed a source of format 3. They are in `archive/test_import_faults.py`. |
| `test_cut_off_nodes_stay_while_they_have_the_only_copies` | It dropped two of three seeds. For all three it now also asserts that no node exits before the commit is in the store. |

## Weaker, and justified

| Test | Change | Verdict |
|---|---|---|
| `faults/test_large_job` | 128 nodes became 32, on 32 cores. | Images explain it, but **CI no longer runs a job of more than one node per core, or 32.** |
| `faults/test_job_end`, `test_publication`, `launcher/test_deletion`: `test_importing_job_is_not_deleted` | Rates are 4 to 8 times higher. | The data grew about as much, and the faults still fall inside the transfer. The import's test got a fix of the product, `1f2bfdbf`. |
| `faults/test_node_capacity` | C models | The pieces, caches and disks have their former sizes. |
| `cli/test_damaged_stores` | A store of 256 MB instead of 16 | It is still filled completely. |
| All fault tests | Waits of 200 s instead of 120, 600 s for the workload's end, and 900 s for a test | These bound a failure. The limits that tests name (60, 96, 240, 300, 360 s) are unchanged. |
| `test_clean_keeps_newest_store_checkpoint` | It repeats `checkpoint` until one is at a boundary. | That is its precondition. The assertions are unchanged. |
| `test_delegation_just_before_the_deadline_loses_no_step` | It skips seed 0's count of takeovers. | All replacements of that seed boot after the deadline. The check of losses still covers it. |
| `simulation/test_mutations`, `test_notices` | A kill at 13.5 s instead of 14.5; another scenario for one mutation | Both former scenarios pass without the mutation. |
| `simulation/test_seeds` | 62 seeds that once failed are gone. | The generator changed, so they mean other scenarios. All 62 pass, with and without a fixed step count. |
| The simulator's P4 | Slack for obstacles | It replaces the slack for missed captures and further cuts, and long steps are no longer exempt. |
| `test_evacuation`, `test_finish`: output during an upload | Deleted | `job.run` now returns after the final flush. |
| `test_losses`, `test_agents`: process counts | A rollback gives survivors new processes. | Stated. P5 is checked on the host's processes. |
| `test_program_errors` | No Python stack of a hung rank | A lost feature |
| `fleet/test_stored_secrets` | An unknown `TIDEOVER_` variable may be in a piece. | An image holds the environment. Tokens and commands are still searched for in pieces too. |
| `store/test_wrong_stores` | A file without a receipt always moves to `unknown-output/`. | Stricter, and one expected failure now passes |
| `launcher/test_preparation` | No advice to use `--cpu-level` | It would be wrong for an image. |
| `agent/test_formats` | A damaged piece keeps its bounds, not its label. | Another test covers the label. |
| `audited_agent` | Three opens of memory files and one wait for an ended process are exempt. | A whole package no longer is. |
| `cli/test_command_results` | One test of `verify` is gone. | It used restart files. |
| `mpi/test_errors`, `data_plane/test_plans` | Another refused routine; no class of objects | `MPI_Win_fence` is served now, and that class is deleted. |

## Expected failures

`abdf0b4d` had 106 lines with `xfail`, and `f3201bc6` had two. Both were strict, and neither was a stop by name. None remains.

- **K19**, an upload that completes after its abort, is an assumption about the store. `file_storage/test_publication.py` shows that the final publication removes such a file, and
  `store/test_wrong_stores.py` that the next `tideover run` names it.
- **K21**, a notice into which no upload fits, is a stated limit. The same scenario now asserts one revocation and all invariants.
