# Independent check of the promises

## Problem

The history checker and the fault tests were written with the runtime and share its assumptions. This
check was written without its code, and takes the user's view. All figures are measured.

## Promises, and the evidence for each

| Promise | Evidence |
|---|---|
| P1: saved means two nodes or the store, and one record | Each committed step that `status` shows is in the log. The holders' own entries show two copies with the record's digest when the append starts. The loss of one node loses no committed step. |
| P2: a restart uses the newest commit and mixes nothing | No restart that the ranks report is below an unrevoked committed step or the store's step. Loaded digests match the record. The log has no gap and no falling ballot. |
| P3: bit-identical state and files | Each execution of each step, repeated ones too, has the state, aliasing and messages of an uninterrupted run with another rank layout. The files are equal. |
| P4: a single notice loses at most `--max-loss` | No restart, and the longest gap between the ranks' reports. |
| P5: survivors keep running | The ranks' process ids before and after each isolated fault. |
| P6: no special node | Exit code 0 after faults on the coordinator, and after the loss of all nodes and the launcher. |
| A reduction follows one pairwise tree | Recomputed from the ranks' operands. |
| A printed line appears whole and once | Counted per launcher. |
| A warned takeover never waits for the store; a hung rank ends in a diagnosis | Separate small programs, below. |

## Method

```sh
python -m benchmarks.promise_audit --seed 1 [OPTIONS OF TIDEOVER RUN]   # about 3 minutes
python -m benchmarks.promise_audit --history STORE/JOB                  # only the logs of any job
```

Eight ranks run 1,200 steps; two have 200 times the state and 10 times the step time. They use
reductions, a scan, sub-communicators, a generator, aliased arrays, and appended, overwritten, renamed
and removed files, and report each step over loopback TCP. One job gets 16 isolated faults by direct
signals (8 for seeds 1 and 2). Another gets a random trace of 19 overlapping events, not all of which fire.

To show that the audit can fail, one copy of the runtime was broken in four ways: commit on one copy, a
changed value after a restore, a stray byte in a restored file, and no line filter. Each was reported.

## Result

| Run | Step reports | Result |
|---|---|---|
| Seed 1 | 39,285 | No violation |
| Seed 2 | 39,934 | Survivors were relaunched once; see 9 |
| Seed 3, `--replicas 3` | 41,190 | No violation |
| Seed 4, `--cache-memory 2MB --link-bandwidth 20MB/s` | 41,147 | No violation |
| Seed 5 | 41,424 | No violation |
| The [run on separate machines](separate-machines.md), logs only | | No violation; 702 of 704 committed bundles verified, and 2 had a truncated event log |

The ranks' reports stopped for at most 0.11 s on a notice. On separate machines, the three moves held the
job for 0.20 to 0.22 s, the six rollbacks used the newest commit, and nothing was revoked or relaunched.

## Violations

Random faults found no wrong result. Reading the code did, at the boundary between the runtime and the
program. Each case below was then reproduced with two ranks and at most two faults. The list describes the
code as it was when checked; the audit's workload does not cover cases 1 to 7.

| | Case | Effect | Cause |
|---|---|---|---|
| 1 | A path below `job.output_directory` is kept in the state, or broadcast in set-up | 162 and 83 of 240 files after one takeover, with exit code 0 | The directory's path changes with each move |
| 2 | The root draws a random value in set-up and shares it with `Bcast` | After the root moves it has another value than the other ranks, with exit code 0 | The replay neither restores nor compares sent bytes, and only steps had to be deterministic |
| 3 | A step uses NumPy's global generator | Another result after a rollback, with exit code 0 | Outside the contract, but not detected |
| 4 | A rank freezes inside a communication call | The job stays in "recovering" | Only computing ranks count as hung, and a load has no timeout |
| 5 | A notice during a store outage, in a program that overwrites a file | No takeover until the store returns; no step is lost | The prefetch of output falls back to the store, and set-up waits for it |
| 6 | A `finally` block prints while a rollback interrupts the step | One line lost and one repeated | The extra line takes the index of a real one |
| 7 | A log that is open in append mode is renamed | The job fails after a takeover, and only then | The replacement's set-up opens the old name |
| 8 | The coordinator wakes from a long pause | It reports live nodes as lost, and needless nodes start | It reads its closed connections before the log |
| 9 | A node and its replica are lost before the first flush | All ranks are relaunched at step 0 | By design, but missing from the limits of P5. The audit now allows it. |

## Wrong guesses

String hashes that differ between nodes, SIGTERM to a node's whole process group, a notice to every node at
once, read-only output files, a working directory inside the output directory, a file replaced by a
directory, and an unfinished line across a rollback: all of these worked.

The audit itself first dated a rollback by an earlier takeover at the same step, and blamed the notice.

## Second check

The check was repeated on commit `c43f418`, after the fixes and the addition of live takeover, zero-copy
capture and transfers that skip unchanged parts. All jobs shared four cores of a busy machine.

### The earlier cases

| Case | Now |
|---|---|
| 1 | Refused at the start with a clear error, in the state and in a broadcast |
| 2 | `Bcast` is fixed. A root that keeps its own argument of `bcast` still ends with another value and exit code 0; the contract now excludes that. |
| 3 | Fixed: equal results with and without a rollback |
| 4 | Fixed: a diagnosis after `--step-timeout`, a rollback, and the right result |
| 5 | Fixed: the takeover happens during the outage |
| 6 | Fixed: 480 lines, none repeated |
| 7 | Refused with a clear error at the next capture, with no fault needed |
| 8 | Fixed: no false report after four pauses of the coordinator |

### Audit with `--takeover live`

The two large ranks now also have two discarded arrays, a constant one and a rarely changed one, each just
above 4 MiB. Only three ranks write files in every step, since a shadow replays no such step. A rank's
repeated step counts as live only if all ranks started it again. Any other must run on another node, after the
primary has ended it, in a rank that does not write in every step. Replayed steps do not count as progress.

| Run | Step reports | Replayed steps | Result |
|---|---|---|---|
| Seed 6 | 40,811 | 61 | No violation |
| Seed 7 | 40,900 | 112 | No violation |
| Seed 8, `--cache-memory 60MB` | 40,818 | 66 | No violation |

Seeds 6 and 7 had 14 live takeovers and 4 by stop-and-copy. On a notice, no rank finished a step for at most
0.42 s. Their replays were classified afterwards, from the saved reports.

### Zero-copy capture and skipped parts

Reading found no way to commit a corrupt checkpoint. A separate program of two ranks then tried: three rotating
levels, receives into a discarded array, writes to a captured one, a forked child that overwrites them, a view in
the state, a discarded array outside it, and a state that grows and shrinks. It hashes its whole state in each of
600 steps. Four runs with traces of 12 or 21 faults all gave the uninterrupted result: one with
`--cache-memory 100MB`, and two on a copy of the runtime that counted these situations.

| Situation | Count |
|---|---|
| Zero-copy capture | 577 |
| With a pinned array: cut cancelled, load, wave, buffer too small | 25, 8, 6, 98 |
| Part not sent again | 851 |
| Bit of the base flipped during a transfer, by that copy | 37 |

With the copy-on-write mapping replaced by a shared one, the same program gave another result, so it can fail.

### New violation

| | Case | Effect | Cause |
|---|---|---|---|
| 10 | A step omits one item of a discarded `int32` array | No error, and another result than under `python`, with no fault and exit code 0 | The overwrite check compares 8-byte words, so a written neighbour hides the item. The documentation promised an error. |

### Tests and checks that changed after a failure

| Change | Verdict |
|---|---|
| The squeeze test waits for any node with a replica | As strict: the same victims and assertions |
| Twenty seeds for the stale synchronisation | As strict: 7 of them catch the mutation, and all 20 must pass without it |
| The hold across a delegation | Stricter for stop-and-copy: a dropped hold fails 6 of 6 seeds, and the old timing no longer told it apart there. It no longer covers the default method, with which one seed holds twice and loses no step. |
| The simulator's `follower` | As strict: it skips spares that only run shadows |
| `finish_and_compare` waits beyond the printed steps | As strict: the run is longer, and the comparison is unchanged |
| Checker: a node's exit at the job's end, or its loss before its notice, is another fault | Sound |
| Checker: a start from a newer id is only a doubt if logs are truncated | Sound: a start from an older commit is still a violation |
| Checker: a relaunch is allowed after a corrupt bootstrap log | Too wide: one corrupt copy, of any launch, turns that check off for the rest of the job |

## Not covered

S3, more than 8 ranks, corrupt pieces in the store, long replays by a shadow, and P4 at the real notice and
state size.

## What was done about the repeat's findings

`job.discard` refuses integer and small dtypes, the checker's exception for a corrupt bootstrap log covers only
the current launch, the default takeover method has its own scenario again, and the guarantees were corrected.
Case 2 had three candidate fixes:

| Option | Verdict |
|---|---|
| Compare what a replay sends with the original | Rejected. A broadcast start time or a gathered host name is legitimate, and a value that is never sent is missed. |
| Seed set-up's unseeded generators from the job and the rank | Chosen. It also covers a relaunch, which replays nothing. |
| Compare step 0's result if its state and messages were equal | Chosen, for the clock and other sources. It costs two hashes of the state per process. |

## Third check

The check was repeated on commit `bd5af37`, which seeds unseeded set-up, compares step 0 on every load, and
probes the hosts that a new coordinator waits for. All jobs shared twelve cores of a busy machine.

| Run | Step reports | Result |
|---|---|---|
| Seed 31 | 40,854 | No promise violated, but exit code 1: the job finished correctly while its 16th fault was still being observed |
| Seed 31, `--steps 1600`, to cover that fault | 54,613 | No violation |
| Seed 32, `--takeover live` | 40,885 | No violation |
| Seed 33, `--replicas 3` | 40,914 | No violation |
| Simulator, seeds 7300000 to 7301999 | | No failure |

These small programs gave the right result:

- Case 2, with `default_rng()`, `RandomState()` and both global generators, after a takeover, a rollback, a
  relaunch and a resume. Ranks, jobs and forked children draw different numbers.
- A step 0 that creates generators, padded structured and `longdouble` arrays, a list from a set of strings,
  and pickled arrays of several layouts, with `job.discard`: no false alarm.
- The `v` collectives with gaps, `IN_PLACE`, probes, statuses and persistent requests, in set-up and every step.
- The coordinator and another host killed together, with that host's replica paused for 0, 3 or 8 s: a rollback
  to the newest commit and no revocation. A probe shortens only the wait for adoption, not that for a revocation.

### New violations

| | Case | Effect | Cause |
|---|---|---|---|
| 11 | A deterministic program iterates over a set that an object collective returned, such as `allgather({7, 15, 23})[0]` | From set-up: another result after one loss, with exit code 0. In a step: a false alarm, even with no fault. | The log holds the result pickled again, not the received bytes. Each round trip can reorder a set's colliding items. |
| 12 | Set-up calls `random.seed(None)`, or draws from `default_rng()` in a forked pool, and keeps the value outside the state | Another result after one loss, with exit code 0 | Both use system entropy, although the guarantees call unseeded draws safe |
| 13 | Set-up creates a scratch directory with a name from `random` | `FileExistsError` fails the job after one loss | Every process of a rank now draws the same name, in a relaunch too |
| 14 | Step 0 stores a start time, or a partly written `numpy.empty` array, in the state | Outside the contract. Without a spare it is reported only at the first load, and with the start time every resume fails too. | The comparison of step 0 cannot be overridden, and its advice is to keep the value in the state |

### What was done about them

| Case | Change |
|---|---|
| 11 | The log holds the received bytes. An object reduction carries its operands as pickles, so the order does not depend on the rank layout either. |
| 12 | `random.seed(None)` is covered. A child process's draws cannot be, and the guarantees say so. |
| 13 | Kept: a clear error is better than case 2's wrong result. The guarantees point to `tempfile`. |
| 14 | `--ignore-divergence` resumes such a job, and the error names it. |

## Fourth check

The check was repeated on commit `c7bf835`, which adds the operating commands, the CPU feature check and the
scheduling of first copies. All jobs shared ten overloaded cores. The audits used `--steps 1600`.

| Run | Step reports | Committed bundles verified | Result |
|---|---|---|---|
| Seed 41 | 53,331 | 2,815 | No promise violated, but exit code 1; see below |
| Seed 42, `--takeover live` | 54,625 | 2,880 | No violation |
| Seed 43, `--link-bandwidth 20MB/s` | 54,883 | 1,940 | No violation |
| Simulator, seeds 8400000 to 8401499 | | | No failure |

Seed 41's P2 report is the audit's error. A paused coordinator woke and started an append at an index that its
successor had filled, and `check_loads` took that for the record's start. The rollback used the newest commit.

Cases 11 to 14 behave as described above. Seven jobs with random operating commands under faults gave the
uninterrupted files and logs, and under notices alone `stop` and a resume repeated no step. `clean` deleted nothing
that a job needed. The measured step and the object reductions changed no result.

### New violations

| | Case | Effect | Cause |
|---|---|---|---|
| 15 | A 12 s notice with no replacement, for a node whose bundle is 21 times the others' and takes 1.9 s to copy | 570 steps are repeated, in 2 of 2 runs; likewise on `bd5af37` | `transfer_seconds` is the shortest recent sample, which a small bundle sets. The last hold starts 1.6 s before the deadline. |
| 16 | The same with two notices and one spare | Steps are repeated in 7 of 10 runs, and 4 fall back to before the notice; on `bd5af37`, 5 and 0 of 6 | The estimate drops when the first node leaves, which releases the hold. The next hold replaces an attempt whose bundles are all on safe nodes. |
| 17 | A resume with another `PYTHONHASHSEED`, or with 4 BLAS threads instead of 2 at `x86-64-v2` | Another result, with exit code 0 | Neither variable is compared. The BLAS sample reveals only some thread counts. |
| 18 | `random.seed` in a numba function | `TypingError` with no fault | Case 12's fix replaces the function after numba has registered the original |
| 19 | The coordinator gets a notice after `stop` was interrupted | The job runs on, although the request should stay in force | The request lives only on that node |
| 20 | `checkpoint` or `stop` while a node is silent | Exit code 0 with step 17 or 15, called after step 157 or 177 | After the rollback any commit counts. The documentation promises all earlier work. |
| 21 | Nothing reads the launcher's standard error for 20 s while ranks write to it | Live nodes count as lost, and all ranks are relaunched; not on `bd5af37` | The agent forwards the text with a blocking write in its event loop |

### Tests that changed

| Change | Verdict |
|---|---|
| No drains in lossless store outages | The test was wrong, but the new one is weaker. Of 158 such scenarios below seed 24,000, 155 passed with their drains. The other 3 pass with more spares, which would keep that coverage. |
| The simulated rank reports `has_missed_cut` | As strict: the assertions are unchanged, and both cases fail without the restart |
| The spare's reservation | As strict: both new limits catch a mutation. No case covers a reservation of one bundle. |

### What was done about them

| Case | Change |
|---|---|
| 15, 16 | Transfer times are kept per group, and the largest counts. A node stays urgent once it has been. The reproductions repeated no step in 2 of 2 and 6 of 6 runs. |
| 17 | The hash seed and the thread counts are compared like CPU features. |
| 18 | `random.seed` is replaced before numba is loaded. |
| 19 | A node with a stop request is not dismissed. The request is still lost with its node, which the manual now says; a waiting command repeats it. Copying it to every node was rejected: a paused node would wake and stop the next run. |
| 20 | `checkpoint` waits until the rolled-back work is repeated and stored. `stop` cannot save lost work, and prints its step. |
| 21 | Output that its reader has not taken waits in a temporary file, in the launcher and in a hand-started agent. Standard output had the same defect. |

The lossless store outages have their drains again, with more spares, and the audit ignores a deposed coordinator's append.

## Fifth check

The check was repeated on commit `df16c2a`. The audit of seed 51 found no violation in 55,320 step reports and 2,216
committed bundles. Seed 52, with `--takeover live`, exited with code 1; see case 24. Cases 15 to 18 and 21 are fixed,
and case 19 behaves as documented. Both changed tests were judged as strict as before.

| | Case | Change |
|---|---|---|
| 20 | `checkpoint` could still return with an older step | The required step is read at the call, and applies to the job's outcome too. |
| 22 | A resume with another `NUMBA_NUM_THREADS` gave another result | The count defaults to 1 and is compared like the other thread counts. |
| 23 | Output was lost when its temporary file could not be written | It stays in memory. |
| 24 | An upload that finished after its cancellation recorded no `bundle_stored` event, so the audit lacked evidence | The event is recorded. |

## Sixth check

The check was repeated on commit `fb43e92`. The audit of seed 61, with `--takeover live`, found no violation in 54,838
step reports and 1,712 committed bundles. Cases 22 and 23 are fixed. A unit test covers case 24; the audit is not known
to have contained a late cancellation.

**Case 20 was still present**, in 7 of 11 runs: the status at the call is stale without a coordinator, and already
rolled back after a loss. Instances now report the step at which a rollback interrupted them, and `checkpoint`
requires that step. The checker's script then returned a late enough step in 11 of 11 runs. Another independent checker
confirmed it in 30 of 30 calls, and found one remaining case, in 2 of 2 runs: a takeover discards the reported step, so
after a loss and a drain of every survivor `checkpoint` returned step 52 where 200 had been reached. The checkpoint is
valid and its step is printed. The step is now one job-wide value that the coordinator sends to every node and every
node reports back, and the coordinator enforces it instead of the client.

| Change to a test | Verdict |
|---|---|
| Lossless store outages drain only single nodes | Justified by seeds 1002720 and 1016060, which drained every spare, but weaker for 61 other scenarios. It now applies only to jobs of one group. |
| The checker of P4 and P5 tolerates clock offsets | Justified by seed 1095767, and marginally weaker: of 87 single reclaims in 1,200 seeds, 84 are still examined at the default tolerance of 0.1 s. |

## Cases that were closed later

**Case 13 could give a wrong result.** It was kept because `FileExistsError` is a clear error, but a program that
overwrites its randomly named scratch file gets none. A standby's step 0 then writes to the file that the running
original is using, and by default a spare rehearses in every job. A fixed name has the same effect.

| Option | Verdict |
|---|---|
| System entropy for `random` again | Rejected: it brings case 2 back. |
| A `TMPDIR` for each instance | Rejected: it misses the working directory and shared file systems. |
| Refuse every overwrite outside the output directory in a replacement | Rejected: a parameter dump or a library's cache would cost P5. |
| List the original's scratch files in the bootstrap log, and treat an overwrite of one as a mismatch | Chosen. The takeover becomes a hold and a relaunch, which repeats no step, and the message names `tempfile`. |

An audit hook sees only Python's `open` calls. A file with a fixed name that set-up writes and only a later step reads is
not listed either. `tideover verify` refuses both, since it refuses every write outside the output directory and `TMPDIR`.

**Case 19.** Copying a stop request to every node had been rejected, because a paused node would wake and stop the next
run. The node that took the request could already do that, which the simulator showed. Records now count the job's runs,
and the request that the nodes repeat names its run.

**Wide drains in lossless store outages** are back for jobs of one group. A run may lose steps only if every spare had left
when the reclaim came. Of 361 such scenarios (one group below seed 400,000, any size below 12,000), 5 are exempt, and each of
them does repeat steps. Exempting any job with fewer nodes than groups also covered two that lose nothing.

## Seventh check

The check was repeated from commit `e0aab2d` on, after the changes for 1,000 nodes, the new MPI calls, `--restart-from`,
export, the Veros adapter and the checks of set-up's files. It covers Python jobs. All jobs shared four cores of a heavily
overloaded machine, so its stalls say little about speed.

The audit has a second program, `--workload mpi_workload`, with nonblocking and persistent collectives, derived datatypes,
groups, communicators in the state and in a cache, and an uneven `Ialltoallv`, which is routed from 17 nodes on. During the
trace, a client now calls `tideover checkpoint` and `load_checkpoint` every 6 s.

| Promise | Evidence |
|---|---|
| P1 to P6 hold with paced rounds, plan updates and a staggered election | The audit on 33 nodes. The simulator's random scenarios with 32 to 40 groups, and with those mechanisms forced on in small jobs. |
| A flush survives reclaims, a new coordinator and a spill | The audit with a flush that is slower than the checkpoints |
| A notice repeats no step, with each node's own safety margin | 12 s notices with no capacity, for a node whose bundle is 21 times the others', a small one, both, and a pair |
| A wave over several streams moves the right bytes | Live takeovers of a 150 MB rank, two of them interrupted by a loss |
| `checkpoint` includes the work before the call; an export is one step's state | The ranks' reports before each call, and the reference's values at the loaded step |
| MPI objects stay valid, and a rollback undoes `Free` | Every execution of every step against the reference |
| `--restart-from` equals an uninterrupted run, with Veros too | A source and its extension in another layout, each under a trace |
| A changed file that set-up reads stops the job | Small programs |

| Run | Step reports | Result |
|---|---|---|
| Seed 71 | 54,262 | No violation |
| Seed 72, MPI program, `--takeover live` | 20,301 | Cases 25 and 29 |
| The same after case 25's fix | 31,270 | Only the audit's own error: the program did not flush its log, so shadows rightly replayed steps that the audit took for writes |
| Seed 73, `--cache-memory 60MB --flush-bandwidth 4MB/s` | 51,658 | No violation |
| Seed 74, MPI program, 33 nodes, `--failure-timeout 8s` | 37,346 | Case 30. Both jobs were still running at the audit's timeout of 420 s, which is now 900 s. |
| The same after the fix, with 260 steps instead of 450 | 37,043 | No violation |
| Seed 76, MPI program, `--replicas 3 --takeover live` | 33,586 | No violation |
| `benchmarks.soak faults --nodes 5 --count 300 --seed 75` | | 270 faults, at every trigger phase; no violation |
| Four jobs with notices at the margin; one with large waves | | The reference's results. The notices at the margin repeated no step. |
| `--restart-from` with the MPI program and with Veros, 70 faults | | Equal files, except `runlen` in Veros's `setup_settings` attribute, which the source's set-up wrote |
| Simulator: 5,000 seeds, and 280 with 32 to 40 groups | | No failure |
| Simulator: 3,000 seeds with pacing from one node on, and rounds 200 times further apart | | No unsafe result. Seeds 9200400 and 9202400, which warn every node and then replacements too, had a rollback. |

### New violations

| | Case | Effect | Change |
|---|---|---|---|
| 25 | A step frees a datatype, group or persistent request from set-up, and the program tests it for null | After a rollback over that step: other states, then a deadlock. A replacement had the opposite error. | The piece lists the freed objects, by type and order of creation. |
| 26 | A program waits for a request that a rollback has interrupted, as for a persistent send before its buffer is reused | A false deadlock, or old data in the receive buffer | A rollback ends the operation. Persistent requests return to their status after step 0. |
| 27 | A rollback to the checkpoint from `--restart-from` | Communicators were not checked, so survivors kept a cache that the replacement lacked | The table after step 0 stands in for the source's. |
| 28 | A file that set-up reads is edited, and the job is resumed from another directory, or a replacement loads the imported checkpoint | Mixed parameters, with exit code 0 | Absolute paths are compared too, and the bootstrap log has the digests. |
| 29 | An upload's completion event crosses its cancellation | A store commit with no evidence in the event log. Case 24's fix covered only the other order. | The event carries the digest and is always recorded. |
| 30 | The coordinator is paused for about one failure timeout, so its members close their connections but none campaigns | It reported all 33 as lost, requested 33 nodes, rolled back, and replaced ranks on live nodes (P5). They reconnected within 1.2 to 5.6 s, but had 1 s. | After a pause above half the timeout, reconnections get a whole timeout. |

Cases 26 to 28 came from reading the code. The simulator missed case 30 because its reconnections take no CPU time.

Two limits were added to the manual instead. An optional input file that is added or deleted is not noticed: it cannot be told
from a cache that the first process created. A cached communicator whose regular use ends just before the restored step is
reported as missing: it cannot be told from one that the program silently skips.

### The repeat after the last changes

On commit `253be1a`, the audit of seed 77 with the MPI program found no violation in 26,844 step reports. Neither did a soak
of 112 faults (seed 78), 800 simulator seeds, and 20 more with 32 to 40 groups.

| Change to a test | Verdict |
|---|---|
| A lossless store outage is exempt if drains took every spare | Stricter than the narrowed selectors that it replaces: wide drains run again, and the safety checks still apply to exempt runs. |
| The Ctrl-C test examines the job's own use of `/dev/shm` instead of the whole directory | Stricter for open or mapped files of any name. Weaker for a file that was closed, or is created during the shutdown; no code of a Python job names a file there. |

Not covered: S3, separate machines, and more than 33 real nodes.

The [next audit](promise-audit.md) covers the first two, and restores the timeout of 420 s.
