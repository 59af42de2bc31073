# Review of the changed fault tests

The page store, flushes in packs, the restore in place and the switch changed many fault tests. An independent
reviewer (a language model), which wrote none of that code, read the changes to existing tests since f1414709. It asked
whether each is as strict as before, and whether its fault still hits what it aims at.

No change hides a wrong result. Five tests had become weaker, and are repaired. No case was removed.

## Weaker, and repaired

| Test | What had been lost | Repair |
|---|---|---|
| `test_damaged_cache_is_replaced_by_the_other_copy`, `test_commit_whose_last_copy_is_corrupt_is_revoked` | They damage every page, so a check of one page in a thousand would pass. | `test_one_damaged_page_in_a_cache_is_never_loaded` finds a live page by its content and flips one bit: static or changed, with or without another copy. A further test does so before a second rollback, which restores in place. |
| `test_damaged_store_piece_falls_back_to_the_older_commit` | A truncated piece, and damage at a single offset of one. Reuse starts with the third flush, so it need not meet a reused pack. | Both cases are added. `test_damaged_reused_pack_leaves_the_older_commit_intact` requires a reused pack, and flips one bit in each. |
| `test_buffers_are_reused_across_checkpoints` | Its bound was 197 MB with 78 MB in use (measured), and few pages changed, so a leak of them could pass. | The old bound on the count of buffers is back. A second case changes 12 MB in each step: 115 of 292 MB in use. |
| `test_full_cache_disk_does_not_evict_healthy_nodes` | Its text was unchanged, but the pages now fit 30 MB: the faulty node reported no error. | A case with 12 MB, which requires the error. Only the faulty node is evicted. |

The product passed every added case. The first version of the cases without another copy timed out by the reviewer's mistake: a
revocation waits for two failure timeouts, and it had set the long one. They now use the 2 s of the older test.

## Sound, and extended

| Test | Verdict |
|---|---|
| `tests/protocol/scripted_job.py` without shadows | Only three of 107 cases need that. They now set it, and the others use the default. The simulator covers a coordinator's loss or notice in a shadow's phases. |
| `tests/planner/test_measurement.py` without shadows | Not needed. It runs both ways. |
| `test_corrupt_download_of_a_piece_revokes_no_commit` | Stricter. It now requires that both a piece and a pack were corrupted. |
| `test_copy_is_not_changed_by_the_steps_that_run_during_its_transfer` | Unchanged, but only changed pages are in its transfer now. A second case changes the whole field. |

## Sound

| Test | Verdict |
|---|---|
| `test_warned_holders.py` | It infers serial copies from their durations, which needs copies of the whole state. Changing every page restores that premise. Same assertions. |
| `test_takeover_succeeds_while_the_store_hangs` | Survivors no longer resume. Three further steps, which need all groups, show more than four resumptions did. |
| `test_races.py`, `test_checker.py` | They follow the switch, with the same assertions. |
| The audit's `isolated_faults.py` | Run again: seed 1 has 19 isolated faults, 3 revocations and no violation. |
| The rest of the audit, `soak.py`, `test_large_job.py`, `test_node_files.py`, `tests/archive` | Stricter. |
| The simulator's invariants, mutations and seeds | Stricter. All 12 failed seeds are among the stored scenarios. For a switch, "no message in flight" replaces "all groups have captured", and two mutations check it. |
| `test_staggered_burst_...` | Stricter: one hold. |
| `test_loss_of_either_side_at_any_point` | Its delays of up to 2.75 s still span the takeover, which takes 1.8 s. |
| `test_newest_commit_survives_full_caches` | Its 80 MB are equal pages, but it still gets ENOSPC. Random pages gave the same result. |
| `test_evacuation.py`, `test_invalid_responses.py`, `test_stored_secrets.py` | They follow the objects' names. The first two require that their fault occurs. |
| `tests/agent`: disks, peer and store transfers, spares | The same faults, now for pieces and for pages, with the exception below. |
| `tests/image`, `tests/namespaces` | The same assertions, and most restores are now in place after random damage. |
| The tests of write protection | Deleted with that feature. |

## What the product no longer does

- `test_corrupt_base_is_reported_and_not_copied` is replaced by a weaker test, because a receiver no longer hashes the pages that it
  has. A commit can thus count a copy with a damaged static page for up to 64 checkpoints. The loss of the other holder then
  revokes the commit. The page is never loaded.
- The checkpoint of `job.run`'s return shares packs with its predecessor, so one damaged pack can end both. No test has that case.

## Gaps that remain

- `soak.py` has no fault with the trigger `switch`. `test_switches.py` has kills and a pause in one, and only the simulator has notices.
- The two tests `..._fits_in_documented_cache` use 65 MB, from the former 7.4 times the state. The manual now promises less.
- `test_process_images_fit_in_four_times_their_size` has equal pages, which were stored once before these changes too.
- `test_resources.py` sets `FLUSH_BUFFER_BYTES` to 0, so it does not check that reserve.

## Not reviewed

New test files; part of the changes to `tests/image/driver.py`; tests that were only added to an existing file, beyond a reading; and
unchanged tests other than those named here. The reviewer ran the tests that it changed and the audit's one seed, on a loaded
machine. It did not run the soak, and did not put defects into the product to confirm that the added cases fail.

## A later change

`test_job_is_deleted_from_a_full_store[fresh]` timed out in two of six runs. It needs the deleted job to free more than the next one takes, and the store now compresses its `arange`:
45 to 48 MB against 44 to 46 (measured). The array is now random, at its former size. Another reviewer (a language model) rejected a first version that also doubled it, which could have hidden a leak,
and asked for the added assertion that the first job's checkpoints are gone.

## The changes since 77c87092

A third reviewer (a language model) read each change to an existing test, to the harness and to the simulator, and the repairs above. No invariant, mutation or seed was removed,
and no assertion on results was relaxed. Two limits of wall time were given up, because a stall can exceed any such limit. Tests in virtual time now have both.

| Test | What it no longer checks | Where that is checked |
|---|---|---|
| `test_suspended_sandbox_on_spare_does_not_stall_job` | The takeover within 96 s. It waits 200 s. | A new test in `tests/protocol/test_races.py` has the 96 s, with the agent's activity meter and the coordinator. |
| `test_squeeze_with_notices_loses_no_commit`, `test_without_packing_the_job_pauses_and_flushes` | That the save precedes the deadline. The squeeze's last replacements now start after the kills. | Two new tests in `tests/simulation/test_notices.py` have the same notices and boot times, and kill at the deadlines. |
| `test_shadows.py`, `test_switches.py` | That the default policy chooses a shadow. The loop over reclaims, which was a retry, is gone. | `tests/agent/test_transfers.py` and `tests/simulation/test_takeovers.py` |

`test_damaged_reused_pack_leaves_the_older_commit_intact` had become dependent on speed. It stops the job and requires reused packs, but concurrent uploads share none, and the log names
an abandoned flush until the next record. With a slow flush it passed 8 of 8 runs; with that record also delayed by 2 s it failed 3 of 3 (measured). It now requests its four flushes, so none
overlaps with the stop, and has the same assertions. A stop that loses this race uploads all pages, which costs only time.
