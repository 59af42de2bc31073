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

[A second review](#second-review) has restored further checks.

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
| `faults/test_job_end`, `test_publication`, `launcher/test_deletion`: `test_importing_job_is_not_deleted` | Rates are 4 to 8 times higher. | The data grew about as much, and the faults still fall inside the transfer. The import's test got a fix of the product, `1f2bfdbf`. |
| `faults/test_node_capacity` | C models | The pieces, caches and disks have their former sizes. |
| `cli/test_damaged_stores` | A store of 256 MB instead of 16 | It is still filled completely. |
| All fault tests | Waits of 200 s instead of 120, 600 s for the workload's end, and 900 s for a test | These bound a failure. The limits that tests name (60, 96, 240, 300, 360 s) are unchanged. |
| `test_clean_keeps_newest_store_checkpoint` | It repeats `checkpoint` until one is at a boundary. | That is its precondition. The assertions are unchanged. |
| `test_delegation_just_before_the_deadline_loses_no_step` | It skips seed 0's count of takeovers. | All replacements of that seed boot after the deadline. The check of losses still covers it. |
| `simulation/test_notices` | Another scenario for one mutation | The former scenario passes without the mutation. |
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

## Second review

Another language model restored the checks below to the strictness of `abdf0b4d`. All figures are measured unless labelled.

### A wrong result that a lost test hid

A job from `--restart-from` whose checkpoints were all corrupt or lost **started from step 0 without the source's state, and finished with exit code 0.** The release
refused that in the rank's code, which the port deleted together with the last part of `test_changed_program_continues_but_never_starts_over`.
The coordinator now fails such a job before any launch, so no commit of step 0 exists that a repeated command could resume
(`archive/test_import_faults.py`).

### Restored

| Check | What the port had done | Now |
|---|---|---|
| Simulator: a failure for an obstacle | It added up the obstacles of a whole run. | One unbroken obstruction must exceed half of `--max-loss`. A mutation that adds them up is caught. |
| Simulator: time at risk | Any obstacle extended the bound for the whole run. | Beyond the bound, ranks compute only during an obstruction and one back-off. A later pause is caught. |
| Simulator: `commit.stage` | Trusted | It is derived from the images. A wrong label is caught. |
| Simulator: mutations | The kill moved from 14.5 to 13.5 s. | Both. At 14.5 s `accept_piece_of_another_step` has no effect, so at six times it must be caught or leave the history unchanged. |
| Simulator: regression seeds | 62 were dropped, and 4 changed their meaning. | `simulation/failed_scenarios.jsonl` has their scenarios from the generator of `abdf0b4d`, and the 12 newer ones. Faults of live takeover became reclaims, and a missed capture an obstacle. |
| Fault traces | Times counted from the launch. | They count from the first step. A program that shows no step for 10 s gets its faults from then on. |
| Audit: isolated faults | Two notices | 19 kinds, with `kill_rank`, at `--max-loss 30s`. Notices, drains and stops repeat no step and stall for less than that. One lost node causes no revocation. |
| Audit: status | Not read | A step is reported as saved only after its record, and no restart precedes it. |
| Audit: missing lines | Accepted after any kill | None may be missing under a launcher, or from the agents' output. `logs` may lack only the last 4 s of a killed agent. |
| Soak | Faults from 20 s, and 3,600 s for the finish | 1 s and 200 s |
| `faults/test_large_job` | 32 nodes | 128, and eight per core |
| `archive/test_import`, `test_restart` | An import was compared with another import, and only the newest checkpoint was chosen. | It is compared with the source's files and states, and an earlier kept checkpoint is chosen. |
| `faults/test_node_files` | File names; one agent's exit code | Contents; both |
| `planner/test_measurement` | An upper bound of 3.5 s | 3 s |

The stricter simulator found no defect in the seeds with an obstacle among the first 5,000, or in 300 seeds of slow commits with added obstacles. Each new check of the audit has a falsification. Its seeds 2, 3,
4, 5, 10 and 12 found no violation of a promise, on two cores each. The longest stall of a lossless fault was 9.4 s.

`faults/test_publication`, `test_availability`, `test_partial_failures` and the planner's constants needed no repair. The latter follow from the set-up that is no longer repeated, and from a commit latency of 11 s.

### Two timeouts

**128 nodes** pass in 298 s beside a load of about 30, of which 35 s compile the client. Nothing hangs, and the faults take under a minute. The other 240 steps are slow because a
checkpoint is due every second, and took 1.6 s: 128 images of 24 MB, where the release had 20 kB of state. That is about 150 ms of CPU time for each node, before the page store. Waiting ranks took 6 more
cores, mostly in `sched_yield` and polls.

**`test_every_kind_of_message_survives_replacements_in_flight` was starved.** It cuts every 20 ms of wall time, so ranks with less of a core need more cuts. A lost wake-up would
show as a park that never ends, since each cut wakes all ranks. The test is unchanged.

| Busy processes per core, on two cores | Seconds, with a limit of 240 | Cuts | Longest park |
|---|---|---|---|
| 0 | 11 | 222 | 0.04 s |
| 3 | 75 | 634 | 0.25 s |
| 9, as at a load of 300 on 32 cores | 279, with the right result | 1,220 | 0.32 s |

### Not restored

- The full soak has not run with its former limits. With 120 faults, 4 nodes and two cores it passed, but recoveries started only from steps 0 and 1: an image crosses its link of 50 MB/s too slowly for
  the bursts. Its finish may exceed 200 s with 1,100 faults (projected).
- A set-up of more than 10 s, and a program without steps that ends sooner, do not get a trace's faults as the release gave them. The latter's are reported as skipped.
- The audit has no operator's calls during overlapping faults (`export`, `clean`, `metrics`), and no mode for separate machines.
- One node does a whole import. The release shared it among the nodes, and its test required that.
- `planner/test_command` accepts a state size within 10% instead of 16 kB, since it compares the images of different checkpoints.
- The overlay test of `faults/test_node_files` has no control on tmpfs.
