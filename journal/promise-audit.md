# Audit of the promises

## Problem

The [earlier checks](promise-check.md) recorded only Python ranks, and only on one machine. Runs on
[separate machines](separate-machines.md) compared the final result, but recorded nothing on the way. Since then the runtime has
gained a file monitor and several checks of programs, each of which can also stop a correct program. This audit was written by
a model that wrote none of the runtime. All figures are measured.

## The audit of sandboxed ranks

An independent tester (a language model) rewrote the audit after process images, the FUSE run directory and the cut at any instant had become the only
mechanism. The sections after this one describe the earlier audit, whose code is in `abdf0b4d`. All figures are measured, on one machine of 32 cores at a load of 130 to 320.

```sh
python -m benchmarks.promise_audit --seed N   # 3 to 5 minutes at that load
```

### Lineage instead of a reference run

The earlier audit compared each step with a run without faults. That cannot tell an undone write from its repeat, and excludes `ANY_SOURCE` and locks.
Now each message and write has a new random token. Each step ends with a report over a short loopback connection, and the report names the rank's previous one.
An output file names each rank's last report. Its ancestors are the surviving work, which must be one run of the program without faults.

| Promise | Check |
|---|---|
| No message is lost, duplicated or reordered | Each stream's surviving receives equal its surviving sends. Messages have 0 to 3 MB, a fifth are synchronous, and one stream is received three steps late. An I/O server takes `ANY_SOURCE` and `ANY_TAG`. |
| One-sided calls and locks are atomic | The swaps of a window, a counter and a file under `lockf` each form one sequence. |
| Every rank sees every write | After a neighbour's message, a rank reads its log, a page that all ranks write, a block of 40 kB and a renamed file. |
| P3; no undone write survives | The final files are exactly the surviving writes, appends and removals. |
| `output/` has only files of a commit | Each token that it shows, sampled twice a second, is surviving or precedes a revoked commit. |
| Each line appears once | In `tideover logs`, and on the launchers' standard output unless one was killed. Missing lines are accepted after such a kill, and with separate agents. |
| P1 | The holders' own events show two copies, or one in the store, before each append. |
| P2 | No report is undone that precedes the capture of an unrevoked commit. |
| P4, P5 | In an isolated notice no report is undone, and the other nodes' ranks keep their host process ids. |
| P6 | The job finishes, and no agent exits with an error. |

Under `run`, a job gets two isolated notices, a stop, the soak's bursts of all seven kinds of fault, a stop or the loss of everything, and more bursts. Separate agents get
notices, kills, pauses of the node or of the agent alone, drains and the loss of all. `--tight` gives the piece cache no memory, and half of the replacement agents a cache disk of 150 or 300 MB.

After each job that passes, eleven falsified copies of its record must each fail the expected check: a lost, a duplicated and a reordered message, a repeated swap, a wrong read,
an undone append, a flipped bit, a published undone write, a repeated line, a rollback behind a commit and an ended survivor. All did, in every job.

### Results

No violation and no hang in 35 jobs. Thirty ran on `4e223daf` (seeds 10 to 31, and 100 to 107 with 4 agents of one rank), two on `d85a86b1` (200, 203), and three short
ones on `9c16e2ff` (1, 2, 6). Five were `--tight`. Six further jobs were ended early to free the machine, and have no result.

| Start | Loop | Jobs | Receives | Reads | Undone reports | Recoveries | Takeovers | Commits | Not at a boundary |
|---|---|---|---|---|---|---|---|---|---|
| `run` | Halos only | 8 | 38,200 | 25,470 | 4,681 | 85 | 18 | 259 | 259 |
| `run` | A collective | 4 | 42,876 | 12,708 | 598 | 35 | 10 | 393 | 16 |
| `run` | `job.run` | 5 | 49,410 | 14,664 | 1,326 | 54 | 10 | 346 | 22 |
| Agents | Halos only | 9 | 42,305 | 28,196 | 3,557 | 54 | 28 | 235 | 235 |
| Agents | A collective | 4 | 50,084 | 16,696 | 2,245 | 22 | 8 | 73 | 8 |
| Agents | `job.run` | 5 | 35,058 | 11,708 | 849 | 24 | 10 | 217 | 12 |

Recoveries include starts and resumes. There were 34 isolated notices and 37 revocations. P1 was verified for 8,485 bundles; for 38 a killed node's events were missing.

| Soak | Commit | Faults injected | Result |
|---|---|---|---|
| `compiled --count 1000 --period 6` | `ff6fcd3c` | 924 | Files and lines equal MPICH's, after 83 rollbacks and 12 revocations. No takeover finished, and the job reached only step 91 during the faults. |
| `faults --count 1000 --nodes 4 --period 6.5` | `ff6fcd3c` | 874 | Not finished. The job reached only step 22 during the faults, and was stopped at step 928 of 22,230. `tideover check` passed, and the lines and files up to there equal an uninterrupted run's. |
| `faults --count 36 --period 12 --nodes 3 --ranks-per-node 1 --seed 4` | `4e223daf` | 35 | Identical, after 12 rollbacks. |
| `veros --count 90 --period 24 --seed 3` | `4e223daf` | 87 | Identical, after 22 rollbacks, 6 revocations and 1 takeover. |
| `stencil --count 144 --period 16 --seed 2` | `4e223daf` | 122 | Identical, after 18 rollbacks. Every recovery during the bursts returned to step 0. |

At this load a recovery outlasts the period of the bursts, and the faults with a trigger accumulate and hit the next commit together. So these soaks test interrupted
recoveries, and hardly any takeover or progress. They need repeating on an idle machine.

### Wrong guesses, and what was not tested

- The first check of `output/` accepted only surviving tokens, and reported 192 violations for seed 0. `output/` also shows commits that are only in memory, and one of
  them had been revoked after two overlapping losses. That is "a file of some commit", so the check now accepts it. A user can see a file go back to an earlier state.
- The first soak, with 8 nodes on three cores, had 261 faults without ever passing the program's imports. The faults now start after 20 s, and a soak prints the steps from which it recovered.
- Not tested: a memory limit of the kernel, a full work directory or store, S3, separate machines, partitions between separate agents, a killed rank, migration, shared mappings,
  MPI-IO, and whether a file in `output/` is exactly one commit's rather than a mixture of committed writes.

## Method

```sh
python -m benchmarks.promise_audit --workload particles --seed N   # also waves_client and waves_marker; 4 minutes on 6 cores
python -m benchmarks.promise_audit.pattern_audit --jobs 6          # also --mode client; 3 minutes
python -m benchmarks.promise_audit.fleet --help                    # separate machines, with promise_audit.supervisor
```

Every rank reports the digest of its state before each step, and what it sent and received after it, over its own TCP
connection. Each execution of each step, repeated or replayed, must equal that of a run without faults in another layout. On one
machine, that run's files must also equal those of `mpiexec`. Meanwhile a client polls `status`, and calls `checkpoint`, `drain`,
`export`, `load_checkpoint`, `clean` and `metrics` and reads `output/`, in random order.

| Workload | What it does |
|---|---|
| `particles.py` | Particles migrate between ranks. One rank in five has about 300 times the state and 20 times the step time, and its state doubles periodically. It has an object as state, `until=`, global generators, JSON, NetCDF and binary inputs, and appended, patched, renamed, read-only and NetCDF output. Its lines span steps, and also come from C and from a child process. |
| `waves.c` | An MPI model under `--exec`, with the client or with markers and a hook. One rank in five has 100 times the state. It has a namelist, a binary input, an open log and rotated output. |
| `file_patterns.py`, `runtime_patterns.py` | Small programs on two ranks. Each goes through a notice, a loss, a stop and a resume, and must give the files and lines of `mpiexec`. Variants edit an input before the resume, fail in a step, or continue with `--restart-from`. |

| Faults | Content |
|---|---|
| Isolated, on one machine | Notices to the largest node, to a pair and to all nodes; a drain of the coordinator; `stop`; Ctrl-C; the loss of a rank, an agent, the largest node and a pair; a pause; the loss of all nodes with a flipped bit in the newest store checkpoint |
| Chains, on one machine | A trace of 21 events in which most faults hit the recovery from the previous one |
| Separate machines | Notices, also to all nodes and during a store outage; power loss of a node, of the store, and of both with all nodes; two-way, one-way and partial partitions; pauses; a destroyed node; `stop`; a link with 100 ms, 30 Mbit/s and 2% loss; a slow and a full store disk; clocks that differ by up to 14 minutes and are stepped in both directions |

The separate machines were ten 2-core virtual machines for the agents, one for the stores and one for the recorder. Four jobs of
seven nodes ran on them at once: `particles` on the file server with `--takeover live`, `particles` on MinIO with `--replicas 3
--cache-memory 60MB`, the client on MinIO, and markers on the file server.

## Results on the final commit

This is a check by a language model that wrote none of the runtime, after the transport, the coordinator, the output directory, the file
monitor and the verification of restores had been rewritten. It found [cases 16 to 20](#cases-16-to-20). The same model then wrote their fixes,
which nobody else has reviewed. The runs on one machine used virtual machines of 4 to 8 cores. A row for one machine is two jobs, with isolated faults and with a trace.

These runs are on commit `ee211cb`, once each and with new seeds. None had a violation.

| Run | Seed | Step reports | Committed bundles: verified, not |
|---|---|---|---|
| `particles` | 601 | 42,047 | 1,644; 4 |
| `particles --takeover live` | 602 | 40,875 | 1,904; 4 |
| `particles --replicas 3 --cache-memory 60MB` | 603 | 42,020 | 1,696; 4 |
| `waves_client` | 604 | 41,920 | 2,068; 4 |
| `waves_marker` | 605 | 43,952 | 1,316; 4 |
| `mpi_workload` | 607 | 39,751 | 2,032; 12 |
| Separate machines: `particles`, file server | 610 | 45,480 | 819; 7 |
| Separate machines: `particles`, MinIO | 611 | 22,693 | 819; 0 |
| Separate machines: `waves_client`, MinIO | 612 | 44,856 | 1,092; 7 |
| Separate machines: `waves_marker`, file server | 613 | 22,806 | 794; 4 |
| Patterns: 59 as Python jobs, 51 under `--exec` | | | |

The separate machines had notices, a node's power loss, two-way and one-way partitions, a destroyed node, a power loss of the store with a notice, and one of
the store with all nodes. The two earlier runs of that day also had pauses, partial partitions and notices to all nodes, and one had a lossy link. None had skewed clocks or a
slow or full disk. Job 611 lacks 30 lines in `logs`, within the [documented limit](#lines-missing-from-the-logs).

| Soak, identical to an uninterrupted run | Seed | Faults | Takeovers, rollbacks, revocations |
|---|---|---|---|
| `stencil` | 611 | 336 | 9, 56, 7 |
| `veros` | 613 | 216 | 9, 40, 14 |
| Messages of 0 to 12 MB, as below | 621 | 162 | 8, 27, 6 |

A job that the release stopped at step 89 of 400, with communicators and random streams in its state, resumed on this commit and went through two losses and
a notice. Its files equal those of an uninterrupted run of the release.

### Earlier on the same day

| Run | Commit | Seed | Step reports | Violations |
|---|---|---|---|---|
| `particles`, in three variants and on separate machines | `db220d2` | 501 to 503, 510, 511 | | Case 16: each job with a spare stopped |
| `particles`; with `--takeover live`; with `--replicas 3 --cache-memory 60MB` | With the fix `784dfff` | 501 to 503 | 41,046; 41,796; 40,520 | 0 |
| `waves_client`, `waves_marker`, `workload`, `mpi_workload` | `db220d2` | 504 to 507 | 40,442; 41,267; 40,484; 39,696 | 0 |
| `mpi_workload`, 3 nodes | `ace9700` | 406 | 30,601 | 0 |
| `mpi_workload`, 33 nodes, on 6 cores | `ace9700` | 406 | | Both jobs were killed at the timeout of 420 s, at a load of 100 |
| The same on 8 cores | `52c2b49` | 406 | 62,280 | 0, with two relaunches of case 12 |
| Separate machines: `waves_client`, `waves_marker` | `db220d2` | 512, 513 | 75,250; 37,613 | 0 |
| Separate machines: all four jobs | `ace9700` | 520 to 523 | 76,073; 38,692; 74,256; 37,835 | 0 |
| Patterns: 59 as Python jobs, 51 under `--exec` | `db220d2` | | | 0 |

The timeout on 6 cores does not come from the new transport: 100 steps of 33 ranks without faults took 7.0 and 6.5 s there, and 7.4 and 7.5 s with the release.

| Soak | Commit | Seed | Faults | Takeovers, rollbacks, revocations | Result |
|---|---|---|---|---|---|
| `stencil` | `db220d2` | 511 | 332 | 13, 57, 9 | Identical |
| `veros` | `db220d2` | 513 | 334 | 6, 61, 21 | Identical, over only 184 steps |
| `faults --nodes 4` | `db220d2` | 512 | 339 | 21, 60, 9 | Identical |
| `images` | `db220d2` | 514 | 335 | 19, 57, 14 | Identical files. The lines showed an [error of the soak](#errors-of-the-audit-itself). |
| `images` | `52c2b49` | 514 | 335 | 11, 54, 12 | Identical |
| `endurance` | `ace9700` and later | 515 | 200 | | First an error of the soak, then case 19. On `d4c38d8` identical, and an agent's private memory grew from 42 to 44 MB. |
| Messages of 0 to 12 MB, blocking, nonblocking and persistent, in 3 x 2 and 5 x 1 ranks (a program that was not kept) | `dad449a` | 521, 522 | 228, 226 | 62, 80, 11 | Identical |

## Results of the second round

All runs are on commit `e65f9bd`, once each and with new seeds. A row for one machine is two jobs, with isolated faults and with a
trace, on a 6-core virtual machine of its own. No run had a wrong state or output file. Cases 11 and 12 were documented limits, which the audit
reported. Cases 13 to 15 were open then.

| Run | Seed | Step reports | Committed bundles: verified, not | Longest stall on a notice or drain | Violations |
|---|---|---|---|---|---|
| `particles` | 405 | 41,896 | 1,604; 4 | 0.6 s | 0 |
| `particles --takeover live` | 401 | 42,247 | 1,483; 9 | 0.2 s | 0 |
| `particles --replicas 3 --cache-memory 60MB` | 402 | 41,167 | 1,492; 4 | 0.4 s | 0 |
| `waves_client` | 403 | 41,184 | 1,816; 4 | 0.9 s | 0 |
| `waves_marker` | 404 | 42,846 | 1,308; 4 | 1.1 s | 0 |
| `mpi_workload`, 33 nodes, on 8 cores | 406 | 62,284 | 14,553; 33 | 0.3 s | Case 12 |
| Separate machines: `particles`, file server | 411 | 71,480 | 1,714; 8 | 0.6 s | 0 |
| Separate machines: `particles`, MinIO | 412 | 35,957 | 1,840; 0 | 0.6 s | Cases 14 and 15 |
| Separate machines: `waves_client`, MinIO | 413 | 69,549 | 2,096; 11 | 1.4 s | 0 |
| Separate machines: `waves_marker`, file server | 414 | 35,449 | 1,785; 7 | 0.8 s | 0 |
| Patterns as Python jobs: 59 | | | | | 0 |
| Patterns under `--exec`: 51 | | | | | Case 11, and one [error of the audit](#errors-of-the-audit-itself) |

On separate machines the four jobs had 132 takeovers, 33 rollbacks, 54 terms and 3 revocations. A first attempt was abandoned halfway
and not evaluated: two of its four recorders had started before the file server, and exited.

The same audit ran before on `891d59b`, with the seeds 301 to 306 and 311 to 314 and 482,515 step reports. It showed cases 8 and 10 to 13, and no
other violation. Case 10 was its only wrong result.

### Lines missing from the logs

The recorder writes a new value to the store every second, and every machine reports the values that it reads. For each line that
`logs` lacks, every agent that printed it must meet all of these conditions. On one machine no line may be missing, and none was.

- No later line that only this agent printed is stored.
- At most four new values reached its machine between the line and the agent's end.
- It was lost with its machine. The runs in this file also [accepted](bugs/bug-k43-changed-checks.md) an exit during a store outage.

On `891d59b` 248 lines were missing, from seven agents. All had a notice: five left while the store had no power, and two while its disk
and their link were slow. No line was missing because of a worker's power loss or destruction. On `e65f9bd` 360 lines were missing, from
eight agents, four for each of the two causes.

## Results of the first round

All runs are on commit `d20a790`, once each. A row for one machine is two jobs, with isolated faults and with a trace, on 5 shared cores.

| Run | Seed | Step reports | Committed bundles: verified, not | Longest stall on a notice or drain | Violations |
|---|---|---|---|---|---|
| `particles` | 205 | 40,989 | 2,252; 4 | 0.5 s | 0 |
| `particles --takeover live` | 201 | 41,119 | 1,948; 0 | 0.4 s | 0 |
| `particles --replicas 3 --cache-memory 60MB` | 202 | 41,519 | 1,996; 4 | 0.3 s | 0 |
| `waves_client` | 203 | 40,597 | 2,296; 8 | 1.6 s | 0 |
| `waves_marker` | 204 | 41,977 | 1,344; 0 | 1.6 s | 0 |
| `mpi_workload`, 33 nodes, on 10 cores | 74 | 62,833 | 13,101; 0 | 0.9 s | 0 |
| Separate machines: `particles`, file server | 211 | 72,422 | 1,727; 2 | 0.6 s | 0 |
| Separate machines: `particles`, MinIO | 212 | 36,346 | 1,855; 0 | 0.6 s | 0 |
| Separate machines: `waves_client`, MinIO | 213 | 69,776 | 2,117; 18 | 3.8 s | 0 |
| Separate machines: `waves_marker`, file server | 214 | 35,168 | 1,702; 13 | 2.6 s | 0 |
| Patterns as Python jobs: 56 | | | | | Cases 4 and 6 |
| Patterns under `--exec`: 46 | | | | | Case 7 |

On separate machines the four jobs had 108 takeovers, 37 rollbacks, 46 terms, 3 revocations, no relaunch and 521 answered calls.

Commit `572e9d3` fixes case 4. On it only the 56 Python patterns were repeated, and all passed, with case 6 now counted as a refusal.

The seventh check had raised the audit's timeout from 420 to 900 s, and cut the 33-node run from 450 to 260 steps. With the original
values (`--workload mpi_workload --seed 74 --nodes 33 --ranks-per-node 1 --steps 450 --failure-timeout 8s`) it passed in 212 s, so the timeout is 420 s
again. That check had four overloaded cores, and this one had ten.

## Promises

"Held" means that no run above contradicted it. A source without a directory is a page of `docs/`.

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| P1: saved means two nodes or the store, and one record | Design, `guarantees.md` | The holders' events at each append; every committed step in `status` and `metrics` is in the log; one node's loss loses none | Held. Case 15 has not recurred. |
| P2: a restart uses the newest commit and mixes nothing | The same | The step and state digest of every restart; the log has no gap and no falling ballot | Held |
| P3: bit-identical state and files | The same | Every report and file against the reference, and its files against `mpiexec`; the soaks | Violated (cases 16 to 18), fixed |
| P4: one notice loses at most `--max-loss` | The same | No repeated step, and the stalls above, against 30 s | Held |
| P5: survivors keep running | The same | The ranks' connections before and after each isolated fault; no relaunch of a running Python job in a trace | Held, with the documented exception of case 12 |
| P6: no node is special, and the same command resumes | The same | Exit code 0 after the loss of coordinators, of all nodes, and of all nodes with the store | Held |
| Many notices at once, or one without a replacement, repeat no step | `guarantees.md` | Notices to a pair and to all nodes | Held on one machine. Elsewhere they overlapped other faults. |
| A lost or corrupt piece revokes its commit, and the next is used | `guarantees.md` | The loss of a pair; a flipped bit | Held |
| A silent or cut-off node is replaced, and a deposed coordinator changes nothing | Design, `guarantees.md` | Pauses and partitions, with P1 to P3 | Held. Which side leads was not checked. |
| With a slow, absent or full store the job computes on, takeovers go on, and the error is shown | The same | The results; the messages of an earlier run, with a live takeover while the disk was full | Held |
| What the store confirms is durable | `store.md` | Two power losses of the file server; no restart below a reported store step | Held for the file server |
| Safety depends on no clock | Design | Skewed and stepped clocks | Violated (cases 1 and 3), fixed |
| An exception, a deadlock, a repeated crash or hang, an unreceived message or a second thread stops the job with a diagnosis, with its newest commit in the store | `guarantees.md`, `communication.md` | Seven failing patterns, each resumed to the right result | Held for Python jobs. Violated under `--exec` (case 8), fixed. |
| A reduction follows one pairwise tree; MPICH's does not depend on the layout | `communication.md`, `compiled.md` | Sums recomputed from the operands; equal bits in other layouts | Held |
| MPI objects and cached communicators survive | `communication.md` | `mpi_workload`; three kinds of cache | Held |
| A restore keeps types, order, layout, aliasing and generators | Interface, `state.md` | The digest covers all but aliasing, which shows in later steps | Held |
| A shadow replays only ended steps that wrote no file, on another node | `architecture.md` | 268 replayed steps | Held |
| Output rolls back and moves; `output/` has whole files of commits, and at the end exactly the ranks' files | `output.md` | Samples during the faults; the final files | Held |
| Checkpoints wait for background writers | `output.md`, `compiled.md` | An executor and a child process that outlast their step | Held |
| A search that misses another rank's file stops the job | `output.md` | A merge on rank 0, in Python and by a shell, in both modes | Violated (cases 4, 7 and 10), fixed |
| Each line is printed whole and once | Interface, `output.md` | Counted per launcher; as a set for agents | Violated (case 2), fixed |
| `logs` shows each line once | `operations.md` | Against the reference and `--repeats` | Violated (case 1), fixed. Case 9 is a documented loss. |
| An edited, added or removed input stops the job until that is undone; files outside carry no state | `files.md` | Nine edits and two incorrect programs, in both modes. Removal was not tried. | Held |
| Caches, temporary files, outside logs and equal copies of inputs work | `files.md` | 35 correct patterns in both modes; each machine's own copy of the inputs | Violated (cases 3 and 5), fixed. So was case 11. |
| `checkpoint` holds all earlier work; `drain`, `stop` and Ctrl-C repeat no step | `operations.md` | The reports around each call | Held |
| `drain` returns when the node's agent has exited | `operations.md`, its help | The status after each call | Violated (case 13), fixed. No later run aimed a pause at a drain. |
| `export` and `load_checkpoint` give one committed step's state | `operations.md` | Every rank's digest against the reference | Held |
| `clean` keeps a running job and the output; counters never fall; `report` and `check` run | `operations.md` | Calls during and after each job | Violated (case 19), fixed |
| `--restart-from` equals an uninterrupted run | `operations.md` | Three patterns, continued in another layout | Held |
| A node or resume with another program, layout or thread count is refused; a command needs the token | `guarantees.md`, `reference.md` | One try each against a running job; a resume with another `--nodes` | Held |
| Exit codes: 0 only for a finished job, 1, 75 and 130 | Interface, `cluster.md` | Every launcher and agent | Violated (case 14), fixed. Codes 2 and 3 were not provoked. |
| The client and the markers lose no work on a notice | `compiled.md` | Both `waves` workloads | Held |
| Variables outside the state are saved | `state.md` | Random sequences of steps, checkpoints, rollbacks and replacements for 81 small programs, in one process; four of them are refused with a message | Violated (cases 16 to 18), fixed. Case 20 is a documented limit. |
| A job that the release stopped resumes with the same bits | `CHANGELOG.md` | Six ranks with communicators, a group, a datatype and five random streams each; two losses and a notice after the resume | Held |
| Veros gives the same bits after faults | `veros.md` | Its soak | Held |
| `verify`, `plan`, `--fresh`, run ids, notice sources, provisioning, preflight and memory checks, `--cpu-level`, `job.discard`, the refusals of unsupported state, calls and files, the stored format | Their pages | The test suite and the earlier checks cover them | Not checked: not part of these workloads |
| The figures for speed and scale | `README.md`, `performance.md` | | Not checked: they have their own benchmarks |

## Violations

Cases 1 to 15 are from the first two rounds, whose random faults found no wrong state or output file.

| | Case | Effect | Cause | Now |
|---|---|---|---|---|
| 1 | A rank moves to a node whose clock is behind | `logs` omitted 3,388 of 21,448 stored lines | Lines are ordered by their writers' clocks, and the filter took any step 256 below its newest for printed. | Fixed in `fd63e1a` |
| 2 | A rank crashes in the middle of a line | The fragment was printed, and the whole line never | The fragment took the line's index. | Fixed in `cf72171` |
| 3 | An input's change time is ahead of its node's clock | Both Python jobs on separate machines failed at their start, with no fault: "a spare's set-up overwrote" the input | The file monitor compared change times with the clock. | Fixed in `534df1f` |
| 4 | A step searches the output directory for other ranks' files, and its rank then moves or is resumed | A partial merge with exit code 0. Without faults the job stopped. | Only the last process's searches were stored. | Fixed in `572e9d3` |
| 5 | A step writes a cache file once, and later steps read it | The job stopped, although the program is correct | Any file from a step counted as state. | Fixed in `83fd629` |
| 6 | Set-up names a directory with `os.urandom` | `FileExistsError` at a resume. It worked before set-up's `os.urandom` was seeded. | Every process of a rank draws the same name. | **Open** (K30); the audit reports it |
| 7 | Case 4's merge under `--exec` | Other files than under `mpiexec`, with exit code 0 | There was no check. The first fix exempted the first step after every relaunch. | Fixed in `e7a5012` and `891d59b`. `compiled.md` lists the searches that stay unchecked. |
| 8 | A model under `--exec` fails at every checkpoint | Nine rollbacks to step 0 in 300 s, with no stop. Seen on `6a9ab9b`. | The limit of three counts failures without a further step, and the checkpoint's step varies. The first fix, `cbc1268`, changed the coordinator's counter, but a model's failures are counted by its agent: two patterns still had 16 and 11 crashes. | Fixed in `e65f9bd`: the sixth crash stops the job, and it resumes to the right result |
| 9 | A node loses power, or leaves while the store is down or full | Up to 154 lines per job on separate machines are missing from `logs`. The agents printed them all. | The agent's [last lines](#lines-missing-from-the-logs) were never written. | Kept, and documented in `operations.md`. The audit now reports any other missing line. |
| 10 | Case 4's merge by a shell in a Python job | Other files than under `mpiexec`, with exit code 0 | A child process raises no audit event in the rank. | Fixed in `e65f9bd` |
| 11 | Under `--exec`, the first step after a rollback reads a cache file that its earlier execution wrote outside the working directory | A correct program stops: the file "has appeared". Also on `d20a790`. | A launch's first step counts as set-up, and the file cannot be told from a restart file of a step that was rolled back. | Fixed: such a file is [recognised as a cache](outside-files.md#late-stops), and the 51 patterns under `--exec` then passed in one run. Before, deleting only the file that the message names did not help in eight resumes: two ranks' files were named in turn. |
| 12 | A rollback to a checkpoint before step 4, in which `mpi_workload` first fills a cache of communicators | All ranks are relaunched, with a message. The result is right. Seen with the seeds 306 and 406. | The rollback cannot remove a communicator outside the state. | An exception to P5 that `communication.md` states. **Open** (K37); the audit [reports it](#cases-12-14-and-15). |
| 13 | A node is paused for 12 s just as `drain` starts | `drain` said that the node had left. It rejoined, and took over a rank 22 s later. Seen once, on `891d59b`. | The command returns if the node is absent from the status and a call to it fails, even with a timeout. | Now an error, unless the node has received the request. It has a unit test, but the audit was not repeated after it, nor after the change that keeps the file monitor out of a capture. |
| 14 | A notice arrives about 2 s after an agent's start | The signal killed the agent, whose exit code was not 75. The job's result was right. | Nothing blocked SIGTERM during the imports. | [Fixed](#cases-12-14-and-15) |
| 15 | The store loses power, and a node leaves meanwhile | Reported under P1: one bundle of a store commit has no upload event. | The node reported its upload up to 1 s before it wrote the event. | [Fixed](#cases-12-14-and-15). The check is unchanged. |

A thread without `daemon=True` that sleeps in a loop also stops the job, after 30 s and with its name. That is the documented rule, so
the audit expects it. A thread that waits for an event passes.

### Cases 12, 14 and 15

**12.** Removing the relaunch would mean that survivors hand a replacement the communicators of abandoned steps. That fails when the
fault interrupts the creating call, so that only some caches are filled, and was not built. The audit accepts one relaunch for each
event that names the rollback's step and the step that filled the cache. A first version knew only step 4. A run with seed 406 on three
nodes then reported a relaunch at step 84: a resume at step 84 had filled the cache again, and a revocation led back to step 84.
The audit then derived that step from the last launch of all ranks. A [review](bugs/bug-k43-changed-checks.md) has since removed the exemption.

**14.** SIGTERM was blocked only after the command line, NumPy and the CPU probe. The entry point now blocks it first, so that
every later thread and the re-executed interpreter inherit the mask, and `import tideover` loads nothing. The same gap existed at the
other end, between the event loop's end and the exit. The interpreter's own start, before the entry point, remains.

**15.** Three agents ran on a file server, which was killed right after a store commit, and one of the uploaders then got a notice. In 3 of
3 runs the commit's bundle had no upload event, although the commit had needed it: agents write events once a second, and cannot write
their last ones during an outage. The audit counted those bundles as unverified, because the record named the node as a holder. It reports a
violation if the record names no holder, which happens when a new coordinator adopts the flush. Two further runs had such a
record, but no run had both at once, so the audit's message itself was not reproduced.

Accepting a commit without holders would have weakened the check. Instead the start of an upload is durable before its index is written, and
its end before the node reports it. That costs up to two small writes per upload. A node that dies between the index and the second
write leaves the bundle unverified, with a recorded start.

**Cases 11, 12, 14 and 15 on the final commit.** The patterns under `--exec` include case 11. No agent died of a notice 0.6 s after its start
(case 14). In every job on separate machines a node got a notice while the store had no power, and no P1 violation was reported (case 15). Case 12 still
relaunches all ranks, as documented: the 33-node run on `52c2b49` provoked it twice, and the audit recognised both.

### Cases 16 to 20

| | Case | Effect | Cause | Now |
|---|---|---|---|---|
| 16 | `load_state_dict` assigns a list or dict, as in `self.values = values` | After a process's second restore or a rollback, the object had other values than the checkpoint. `particles` stopped within 15 steps with a false divergence; in a unit test the result was wrong. | The attribute differed from step 0 and was not saved, so it was reset to the old container. | Fixed in `784dfff`: the state is loaded again after a reset |
| 17 | Steps rebind a global to a part of the state, and otherwise only change it in place (`total += x`, `rows.append(x)`) | A wrong result after a restore | A name that is never read was taken for a counter. | Fixed in `e33187c` |
| 18 | A list or generator leaves the state, and a variable or tuple from set-up keeps it | A wrong result after a restore | Containers that were in the state after step 0 were not watched. | Fixed in `e33187c`. The same through a bound method was fixed after the audit, with a unit test only. |
| 19 | A window of slowed steps has the length 0; 1 of 782 in an endurance run | `run --summary` and `check` ended with `ZeroDivisionError` | The length was a divisor. | Fixed |
| 20 | `del` on a `cached_property` whose value cannot be saved, before its first use after a restore | `AttributeError` in a correct program | The restore leaves the cache empty. | **Open**; `state.md` gives the form that works |

The unit tests of case 16 had one restore per process, and objects whose attributes were arrays. For case 16, resetting before the load would avoid
the second load, but finding the changed arrays needs a valid state, which an interrupted step does not leave. Skipping the variables that the load has
changed fails for a dict in which the load changes one key and a later step another. Cases 17, 18 and 20 were seen only in the random sequences, which run no
rehearsal; in a job, a rehearsal finds them only if they occur in its steps.

### The changed pattern

A language model that wrote neither the pattern nor its change reviewed `ab3bd4b`. The assertions and the limit of six are unchanged. The
old pattern let a relaunch commit, after which the documented count starts again, so its seventh crash was no violation. The new one is
as strict: it passes, and with the limit raised by just one it fails with 7 crashes. It no longer has commits between crashes, so it
cannot show a count that wrongly survives a commit. The old assertions could not show that either.

## Fault tests that changed since `239a782`

| Change | Verdict |
|---|---|
| The harness runs `tideover check` in its own process | As strict: the same command and exit code, and it now requires a verdict. |
| The suite presets the ranks' variables | As strict for faults. Only two test files still run the commands without them; a new test checks the variables and their effect. |
| The demo runs once, from the wheel | As strict: all of the old assertions remain. The installation from Git no longer runs the demo, but must have every committed file. |
| The loss before the first periodic checkpoint uses `--takeover copy` | The race was the test's, and the assertions are unchanged. It no longer covers a loss during the default rehearsal. |
| The compiled squeeze reads P5 from its own run of `check` | As strict |
| An edited program must fail with its message | Stricter |
| The resume with a clock value now broadcasts it | A harder case, but the resume with a local value is no longer run. |
| The unit test of an edit to a linked input is gone, with its check | An end-to-end test edits a linked input before a resume. None under `--exec` edits one while the model runs. |

Commit `694c3b9` restores the three cases that these changes dropped. The audit did not review it.

## The audit can fail

| Defect put into a copy of an earlier commit of the same day | Reported as |
|---|---|
| A commit on one copy | P1: a bundle was on one node |
| A rollback to the store's checkpoint instead of the newest | P1: one node's loss lost a committed step; P2: a restart below an unrevoked commit |
| A restore omits the global generators | P3: reports differ |
| A restore does not truncate output files (`--exec`) | P3: files differ; `output/` held a file of no committed step |
| An agent exits on its notice | P4: a notice caused a rollback |
| A relaunch in place of a takeover | P5: all ranks were relaunched |
| No filter of repeated lines | Repeats in standard output and in `logs` |

## Errors of the audit itself

| False report | Cause | Change |
|---|---|---|
| A shadow ran ahead of its primary | A paused rank ended its step after the job had rolled back without it. | Such a step is left out. |
| `checkpoint` returned too old a step | A process id was reused within a minute. | A process is identified by its connection. |
| A shadow ran 5 to 8 ms ahead, on separate machines | The clocks are corrected from one-way samples. | There the comparison has the history check's tolerance of 50 ms, a third of a step. On one machine it has none. |
| A notice replaced a surviving node's ranks | That node had a notice too. | Nodes that leave meanwhile are no survivors. |
| A store commit without an upload | The uploader left while the store was slow, and its last events were never written. | The bundle counts as unverified. |
| The image soak printed 13 steps too many | Its model ends when a file appears. The last commit was revoked after that, and the repeated steps ended earlier. | The lines must equal those of a reference with the printed number of steps, which may exceed the files' only after a revocation. The first record passes that. Not reviewed. The `stencil` and `veros` soaks could report the same. |
| `NoSuchProcess` in the endurance run | A child of the agent exited while it was measured. | It is left out of the sample. |
| Seven crashes in `fail_in_later_checkpoints` on `e65f9bd`, against a limit of six | The pattern let a relaunch commit before the failing steps, and the documented count starts again at each commit. | A relaunch offers no checkpoint before its crash, and the limit stays. The new pattern passes on `e65f9bd`, and fails with 11 crashes on `891d59b`. [Reviewed](#the-changed-pattern) since. |

## What the audit cannot see

- The evidence for two copies (P1) is the agents' own event log. The audit sees only the consequence itself: the loss of one node
  loses no committed step. A destroyed node's last events are missing, so a few bundles stay unverified.
- Outside the isolated faults, a revocation is not checked for being necessary, and a notice not for being lossless.
- A rank's state is at most 25 MB, and a job has at most 33 nodes. P4 is checked at `--max-loss 30s` with notices of 20 s.
- Amazon S3, NFS, Lustre, mixed CPU types, Fortran, `--shared-directory`, notice sources and provisioning
  are not part of these workloads. Zero-copy capture, Veros and process images are only in the soaks, which record no steps. MinIO's data was not on the disk that loses unsynced writes; the file server's was.
- It tests as a user does. Forged or malformed messages are not tried.
