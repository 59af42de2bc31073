# Fault tests on real processes

## Problem

The simulator drives the state machines, but not sockets, signals, shared memory or files. Those
need faults on real processes, with tests that do not depend on the machine's speed.

## Choices

- **A job that outlasts its faults.** Ending the job on an external signal would make its last step
  differ between a run and its replay. Instead `tests/faults/workload.py` has a fixed step count and
  sleeps in each step until a file appears. Sleeping changes no result, so one uninterrupted run
  (with another layout of ranks) is the reference for the result, every file and every printed line.
- **Two failure timeouts.** A test that needs a node to be declared lost uses 1 or 2 s and asserts
  nothing that a false alarm would change. A test that asserts "no step was repeated" uses a timeout
  longer than the test's own. The long one found the stall below, which the short one hides.
- **A full store** is `RLIMIT_FSIZE` on the file server, and a hanging one is SIGSTOP. Neither needs
  privileges or a hook in the product.

## Defects found

| Defect | Found by | Fix |
|---|---|---|
| uvloop made the launcher's socket non-blocking, so every breakpoint crashed its agent. | First soak | Set it blocking after `add_reader`. |
| A rank served a cancelled cut and then passed the next cut's limit: no commit ever again, and no message. | Takeover tests with the long timeout | Limits never repeat a requested step. That first fix was incomplete: 10 of 54 notices of a short endurance run still ended in a rollback. A rank now passes only the limit of the request that it served: 0 of 134. |
| Agents of a discarded job wrote into the next job's event log, and `check` reported violations. | Discarded-job test | Their entries are stored under their job id. |
| A truncated cache file gave the ranks SIGBUS, which was blamed on the program. | Cache test, in one of three runs | The agent checks sizes before use, and exits. |
| A corrupt index reached the allocator before it was compared with the commit record, and a corrupt heartbeat crashed its readers. | Reading the code | Verify first; treat the hint as absent. |
| Moving a packed group back could roll the job back, because the old instance's closed connections were attributed to its node. | Squeeze; packing test | Peers keep those connections open for one failure timeout. Naming the reporting instance in the message would be more direct. |

The soak of 1,037 faults passed with the stall still present: in a dense trace the next fault ends
a stall. Dense traces test safety, and sparse ones test progress. Both are needed.

## Results

All figures are measured, with `python -m benchmarks.soak`, on one 32-core machine that other work
kept at a load of 25 to 70. Unless noted, a run matched the uninterrupted one and passed
`tideover check`.

**`faults`**: 8 nodes x 2 ranks, 2 spares, a failure timeout of 1 s, six faults every 4.5 s. A fault
overlaps if it is injected during an earlier fault, notice or recovery. A skipped one selected no node,
or its trigger never came.

| Seed | Injected | Skipped | Overlapping | Seconds | Takeovers | Rollbacks | Relaunches | Revocations |
|---|---|---|---|---|---|---|---|---|
| 1, before the stall's fix | 1,037 | 65 | 76% | 859 | 134 | 157 | 1 | 25 |
| 2, after it | 1,001 | 101 | 71% | 862 | 105 | 172 | 5 | 17 |

Each kind was injected at least 46 times per run, and each trigger at least 53 times, except
`final_output`, which occurs once per job and had 2 faults. Neither run had the last three fixes above.

**`squeeze`**: 64 nodes x 4 ranks x 14 MB (3.6 GB), X = 60, a 2 s notice, 260 MB/s per link and
830 MB/s to the store. The cores, not these caps, limited a checkpoint, which took 1 to 3 s.

| Run | Takeovers | Rollbacks | Revocations | Repeated steps |
|---|---|---|---|---|
| 2 ranks per node, before the stall's fix | 15 | 1 | 0 | 10 |
| 4 ranks per node; the cut after the notices missed the deadline | 7 | 2 | 0 | not recorded |
| 4 ranks per node | 15 | 0 | 0 | 0 |

The second run passed `tideover check`, but its results were not compared: its reference run put all
256 ranks on one node, more than one message can pass descriptors for.

**`endurance`**: 4 nodes x 2 ranks, 2,035 checkpoints, 134 takeovers and 66 rollbacks. Medians of the
first and the last fifth, for a node that lived throughout and coordinated:

| | First | Last |
|---|---|---|
| Agent: private memory, descriptors | 32.5 MB, 65 | 35.1 MB, 68 |
| Its ranks | 65.7 MB, 38 | 65.7 MB, 40 |
| Launcher | 42.1 MB, 19 | 42.3 MB, 19 |
| Store: checkpoints | 4.03 MB | 4.05 MB |
| Store: output, and its chunks and receipts | 15, 11 and 30 kB | 100, 72 and 279 kB |

Descriptors are constant from the second fifth on. The agent's memory rises in steps of 1 MB when
a malloc arena grows; over 150 s its allocated heap rose by 0.05 MB. tracemalloc attributes
the rest mostly to the versions of output files (1 kB per second here). Receipts grow by about
150 bytes per checkpoint that changes a file, and are never deleted.

## Repeated after live takeover and zero-copy capture

| Run | Result, measured |
|---|---|
| `faults --seed 3`, live takeover, on an 8-core machine | 1,028 faults of every kind and trigger, 74% overlapping: 89 takeovers, 185 rollbacks, 32 revocations, 2 relaunches; identical results |
| `squeeze`, 64 nodes x 4 ranks x 14 MB | 15 takeovers; no rollback, revocation or repeated step |
| `endurance`, on an 8-core machine | 1,702 checkpoints, 200 replacements; the agent went from 30.9 to 32.5 MB and from 49 to 51 descriptors, and ranks, launcher and stored checkpoints stayed within 1% |

The squeeze has the scaled lab's bytes per rank, notice and transfer times, but 4 ranks a node: 48 would
need over 200 GB.

## Repeated after the operating commands

| Run | Result, measured |
|---|---|
| `faults --seed 8 --count 1200`, live takeover | 1,026 faults. The harness timed out at 200 s during the finish, with a squeeze on the same cores, just as the job recorded its end. Compared afterwards, all 1,473 files and 29,041 lines are identical. `tideover check` found no violation, and could not verify P3 from the history. |
| `squeeze`, beside that soak and an audit | Failed its assertion: one revocation and 129 repeated steps, with identical results. The cores were overloaded during its 2 s notices. |
| `squeeze`, alone | 15 takeovers; no rollback, revocation or repeated step |
| `endurance` | 1,795 checkpoints, 200 replacements, identical results; the agent went from 31.6 to 33.1 MB and from 50 to 52 descriptors, and the launcher from 37.8 to 40.5 MB |

## Faults that users of other systems reported

Paths are relative to `tests/`.

| Kind | Tests |
|---|---|
| The commit is recorded before the data is safe, or long after | `faults/test_phases.py::test_fault_in_each_checkpoint_phase`; P1 of `tideover check` in every test |
| A failed save is remembered | The same test, which needs a commit after a kill in a snapshot; `faults/test_store_faults.py::test_full_store_is_reported_and_loses_nothing` |
| State changes while an asynchronous save reads it | `faults/test_pieces.py::test_copy_is_not_changed_by_the_steps_that_run_during_its_transfer` |
| A background error is swallowed | `faults/test_store_faults.py::test_full_store_is_reported_and_loses_nothing` |
| Cleanup deletes a copy that is still needed | `faults/test_capacity.py::test_squeeze_without_notices_revokes_and_resumes_from_the_store`; `faults/test_store_faults.py::test_losses_during_an_outage_and_a_slowdown` |
| Recovery fails for node 0, before the first checkpoint, or the second time | `end_to_end/test_losses.py` |
| One corrupt checkpoint crashes every restart | `faults/test_pieces.py::test_damaged_store_piece_falls_back_to_the_older_commit` |
| A writer from the previous run is still active | `faults/test_isolation.py::test_nodes_of_a_discarded_job_do_not_disturb_its_successor` and `test_paused_node_wakes_after_it_was_replaced` |
| Memory grows with each checkpoint | `faults/test_pieces.py::test_buffers_are_reused_across_checkpoints`; the endurance run |
| A silent hang | `end_to_end/test_program_errors.py::test_rank_that_always_crashes_or_hangs_is_diagnosed` |
| Output records repeat or averages change | `end_to_end/test_output.py`; every test in `faults/` |

The suite injects one-way partitions only in the simulator, and ambiguous replies only there and in
`store/`. The [run on separate machines](separate-machines.md) had one real one-way partition.

## Two nodes lost at once, one of them the coordinator

`test_damaged_cache_is_replaced_by_the_other_copy[truncate_file]` timed out in 1 of 96 runs. A cut made the
coordinator notice its truncated cache and exit just as the test killed another node. The successor then waited
for that node for the test's whole failure timeout of 400 s, although its port refused connections. A new
coordinator now probes the hosts that are a heartbeat late. Between machines such a double kill takes 1.0 s.

## Three failures of the harness

| Failure | Cause | Change |
|---|---|---|
| `faults --seed 3` timed out on shared cores. | The job had committed 600 of its 16,660 steps when the faults ended, and the rest must run within 200 s. In a repetition it advanced steadily, and had reached step 16,452 at the timeout, and in another step 10,742. | None. The soak needs an idle machine. |
| The `veros` and `stencil` soaks could print extra lines. | The programs ended at the first step that saw the gate, so a rollback behind it made them end before steps that they had printed. | The gate names the last step. The assertions are unchanged. |
| Simulator seed 20049746 exceeded its time limit. | A rank hung at the end of a store outage of 120 s. The job had to repeat 600 steps, and the limit allowed for the scenario's one step. | None. With that time added to the limit, the seed finishes and keeps all invariants. |

## A notice that came after the last step

On an overloaded machine `test_thread_that_sleeps_in_a_loop_before_it_writes_is_awaited` failed its precondition. The notice for step 70 came
8 s late, since the harness started a `tideover status` process for each poll. `run_with_reclaim` now asks the coordinator directly. The
steps, workloads and assertions are unchanged.

## Intermittent failures of the suite

| Failure | Cause | Change |
|---|---|---|
| In one CI run, two cases of `test_guard_decides_whether_to_write` could not connect to MinIO. | With port 0, MinIO releases a free port and binds it later. Another process had taken it, and MinIO ran on without a listener. Beside 3,000 changing listeners, 8 of 15 starts failed. | A bound socket reserves the port, and none of 15 starts failed. `TcpProxy` had the same race, and reserves its port too. |
| With pauses of 0.3 s, three property tests raised `DeadlineExceeded`. | Eleven tests had Hypothesis's defaults: 200 ms per example, and new examples in each run. | They have no deadline and fixed examples, like the others. They passed with a limit of 8,000 random examples each. |
| In a shuffled run, five cases of `test_background_writers.py` timed out. | They waited for a mock server's thread that an earlier test had left in the process. Work stealing can give that order. | The tests in `tests/output` see only their own threads. |

The tests of EXEC-32 need their two signals within the job's wait of 1 s. With eight workers on two cores, the longest gap in 60 runs was
0.26 s, of which 0.2 s are intended. They are unchanged.

## An unexplained timeout of forked ranks

`test_c_results_equal_those_of_the_library[mpich5-5]` once made no progress for 97 s, within `use_groups`, under a load of about 100 on 32 cores.
It did not recur in 121 runs of its model, with pauses, delayed ranks and 1,920 repetitions of that function, each run forked from a new interpreter.
The cause is unknown. It may be in the transport, and the death of a rank other than 0 looks the same.
Since the failed run was forked from a long-lived test process, the ranks of `run_ranks` no longer
collect that process's garbage. They print their stacks at a timeout. The test and its limit are unchanged.
