# Review of the tests of format 4

By an independent tester (a language model), who wrote none of these tests. It covers every change
to `tests/` and `benchmarks/` since `bba3f8ca`.

## Changed tests

None was loosened. No fault test's limit, timing, workload or seed has changed.

| Test | Change | Verdict |
| --- | --- | --- |
| `simulation/invariants.py` | `check_risk` has no exception for obstacles. A cut must also agree on file lines. | Stricter. |
| `simulation/ranks.py`, `rank_links.py` | A file server; `connect` is split from `send`. | The same model without `has_shared_files`, which only new seeds and tests set. |
| `simulation/test_scenarios.py` | Cut-off holders exit instead of waiting for the end of the isolation. | The old test asserted CORE-206. It still forbids a revocation and an exit before the store commit. |
| `protocol/scripted_job.py`, `test_races.py` | A parameter `stage`, and a renamed field. | As strict. |
| `supervisor/test_blocked_calls.py` | A stub says whether an alarm is armed. | Weaker alone, but the tracer now knows that, and `test_deadlock_diagnosis.py` checks it on real jobs. |
| `faults/test_warned_holders.py` | It warns two mutual partners, not the holders of group 0. | The same assertions. It now also prefers a pair without a third piece. |
| `end_to_end/test_finish.py` | A linked `output/` causes the error. | As strict. The clash of names is no error any longer. |
| `test_remote_stores.py`, `file_storage/test_publication.py` | Long and clashing names are published. | They asserted bugs, and now check the contents. |
| `end_to_end/test_temporary_files.py` | `MPLCONFIGDIR` is no longer discarded. | It asserted a loss. `test_private_directories.py` requires those files. |
| `test_commands.py`, `supervisor/test_parts.py`, `test_stream_pacing.py` | Lines keep their own ends. | Stricter: the bytes are exact. |
| `image/test_refusals.py`, `cli/test_command_line.py` | High descriptors and `ulimit -n 256` work. | They asserted refusals. `test_descriptor_limits.py` runs such programs through faults. |
| `test_import_faults.py`, `test_contents.py`, `test_rank_logs.py` | The other copy, or the disk, is removed first. | As strict, and the repair has its own cases. |
| `file_storage/test_inputs.py`, `test_invalid_responses.py`, `test_preparation.py` | They follow new interfaces. | As strict. |
| `cli/test_command_line.py`, `forwarding/test_released_images.py` | They omit `--shared-directory`. | A change of behaviour: `bba3f8ca` ignored the option, and it is now refused by name. Such a command line needs an edit. |

## New tests

These could have failed by chance or on another machine, and are corrected:

- `test_takeover_succeeds_during_a_large_append`, a strict expected failure, would pass if the freeze
  preceded the append. It now waits until the rank is blocked in `writev`.
- `test_time_of_a_mapped_write_does_not_depend_on_its_write_back` has a strict expected failure,
  which would pass after a write-back by the kernel. Five files must now pass.
- `test_lost_work_directory_is_a_fault_of_the_node` removed a directory that the node was changing.
- `test_counts_of_both_ends_are_exactly_the_payload` raced with a delayed ACK. The agent reads
  `TCP_INFO` and `TIOCOUTQ` separately, so one sample can be too low while an ACK arrives.
- `test_private_directories.py` needed a checkout outside `/tmp` and `/var/tmp`.
- `test_fault_actions.py` skips without CPUID faulting, which `--fail-on-skip` now accepts as a
  property of the hardware.

No new test asserts a speed or needs nftables. The tests of signal races, lock cycles, epoch ends,
MPI threads and file waits passed 264 runs, with 10 workers on 4 cores.

Two risks remain. `test_deadlock_diagnosis.py` has failure timeouts of 3 s and 5 s, so a stall can
cause a rollback, which its assertions allow. `test_warned_holders.py` finds no pair if hedges win
in all three pairs.
