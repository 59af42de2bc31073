# The simulator and the history checker

## Problem

The faults that break a checkpoint protocol are races: a notice between two messages, a store that
answers again just before a timer. A test on real processes takes seconds and meets each race by
luck. The state machines in `protocol/` have no I/O, so they can run against a model of everything
else, in simulated time.

## Design

`tests/simulation/` drives the production `Node`. It models the driver: TCP control connections,
rank connections per generation, caches, transfers, the store and a provisioner.

| Decision | Instead of | Reason |
|---|---|---|
| Rank state is a hash chain over all groups | A step counter | One stale or mixed piece changes every later state, and each step is compared with the uninterrupted run. |
| Invariants read the simulator's ground truth at the instant of each append, release and resume | Only the product's checker | The two are independent, so each seed also tests the checker for false alarms. |
| One to five of the fault kinds per seed, half of the faults about a second after the previous one | All kinds in every seed | Repeats of one kind, and overlaps, reach states that a uniform mix rarely does. Not measured. |
| A quarter of the seeds have only full notices and must lose nothing | Safety and progress only | Five of the bugs below break neither. Only these seeds found them. |
| Polls every 0.9 heartbeats in nine seeds of ten | The driver's 0.25 | Polls dominate the cost, and late timers are the harder case. |

`python -m tests.simulation --seeds A:B --jobs N` runs a range, and `--trace SEED` prints one seed's
events. A change to the generator or the protocol changes what a seed does, so each bug that can be
scripted also has a named scenario in `test_scenarios.py`.

The checker (`tideover check`) orders events by identifiers where it can. Checkpoint ids and
generations are epochs, so "the newest commit when this generation was created" needs no clock, and
a deposed coordinator is judged by its own ballot without a special case. From the coordinator's
entries it takes only the times of appends and statements that count against the coordinator.

Lost time has one definition, for the summary and for P4: when ranks resume at a checkpoint, all the
time since they captured it, or last resumed at it, is lost. Both ends are agents' entries. It
includes the time to detect a failure, which the coordinator's own entries cannot show.

## Protocol bugs found

None gave a wrong result. Seeds are those of the generator at the time.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 512 | A full notice restarted the job from an older commit. | The delegate had just joined and had no plan. It saw enough idle nodes and launched a second copy of the job before the owners reconnected. | The delegation names the nodes to wait for. An elected leader without a plan waits two heartbeats. |
| 160 | A squeeze with full notices rolled back. | The delegate did not know that the ranks were paused for a departing node. It released them and began a new cut, and the node died before that cut was saved. | The delegation carries the hold. |
| 3164 | A pause ended in a second recovery. | Ranks were restored onto nodes whose deadline had passed. | During a restore, a node past its last safe moment loses its groups. |
| 2564 | A pause was reported as a rollback, and counted as a sudden loss. | A new coordinator did not know about the hold. | It derives the hold from the remaining instances. |
| 259 | The job finished, but its output record was not the published one. | A holder of the first output commit came back while a second one was being appended. | Nothing is published while an output record is undecided, and a usable one cancels the second attempt. |
| 5393 | A stop released the newest commit. | The flush compared steps, so it skipped a memory commit with the same step as a store commit. | It looks at the level of the newest commit. |
| 5611 | A commit was revoked although a healthy node held it. | The holder followed a deposed coordinator that could not reach the store. It had a leader, so it wrote no heartbeat and read no record. | Pings say that the store is unreachable. Agents then write heartbeats and read the log. |
| 8543 | A commit was revoked right after a store outage, with all holders alive. | The wait for silent holders ran on the wall clock. No heartbeat can change during an outage, so the first read after it showed every holder as dead. The election had the same flaw. | Timers run on watched time: a gap between two reads counts as a third of the timeout at most. |
| 948, 992 | A takeover during a store outage was followed by a rollback. | A new node read the old leader from the log, was refused there, and deposed the delegate, which had not recorded itself yet. The delegate then took each agent that left for a lost node and rolled the others back. | A node that never had a leader watches for half a timeout first. An agent that leaves tells the old coordinator who leads. |
| 71010 | After a resume, a commit was revoked although a cut-off node held it. | Commits from before a stop skipped the wait for silent holders, even after new nodes had fetched them. | The shortcut ends once the commit has been available. |
| (seen in a trace) | Each rollback was followed by a checkpoint of the step that it had just restored. | The timer ran through the recovery. | It restarts when the ranks resume. |

The wait of a new node has a cost: a resume after the loss of all nodes, with no stop record, starts
half a failure timeout later (2.5 s by default; projected from the timer).

### With live takeover

The model has one stream per group. Its shadow replays every frame from its own state, so it moves on
past a released hold. Per seed it draws the method, the replay speed (0.3 to 2 steps' time) and the
chance that a step writes a file. Faults break and stall streams, and make a replay diverge.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 101456, 102712, 104284, 105356 | A full notice rolled back. | Copies of a hold were deferred to leave the link to the standby. A lagging shadow makes no copy, and its timeout ended after the deadline. | Nothing is deferred past a holder's last safe moment, unless the standby fetches that bundle. |
| 116532 | Full notices on all nodes lost four steps. | The last safe moment counted a copy to a peer, but only the store was left. The shorter margin exposed it. | With no safe node, the margin includes the last measured upload. |
| 146784 | A source died just before its switch, and the job rolled back just after it. | The broken connection was remembered by node, and outlived the route. | It is dropped when either of its instances is no longer routed. |
| 183935 | One hang used up all three attempts and failed the job. | The node was cut off before it learnt of the removal, and its hung instance was reused at each reconnection. | A hung instance is never reused. |
| 108298 | The checker blamed a reclaim for a suspension of all nodes. | Without a launcher, no entry showed the suspension. | An agent records a gap longer than the failure timeout. |

### From the tests on real processes

Each has a named scenario, which fails with the fix switched off.

| Symptom | Fix |
|---|---|
| A waking coordinator reported every member as lost. | It removes no member until it has read the log and two heartbeats have passed, or for two failure timeouts at most. |
| Nobody recorded the loss of a coordinator, and a reconnecting spare counted as a wait. | The successor records the loss. A wait in its first two heartbeats is recorded afterwards, with its start. |
| Ranks passed a cut without a capture, and no checkpoint followed. | The cut is restarted after a failure timeout. |
| A node that never reached the coordinator again stalled a job with no spare. | It exits, if the coordinator's heartbeat says that every needed bundle is in the store or on two members. |
| An upload or publication stayed on a node without the store. | A writing node reads the log once per failure timeout. After three without an answer, another holder takes over. A timer on the upload itself would abort paced uploads. |
| The old instance of a packed group caused a rollback (6 of 12 runs with message delays up to 0.3 s). | A link failure names the reporting instance (0 of 12). |

## Checker bugs found

All were false alarms.

| Seed | Cause |
|---|---|
| 591 | A paused coordinator logged an append late. The successor's leader record, which proves it earlier, was not logged. |
| 1291 | The estimated start of a stall hid an earlier loss, so a reclaim counted as single. |
| 5269 | A late flush of another checkpoint of the same step looked like a newer commit. |
| 56195 | A node that led twice kept the members of its first term. |
| 139261, 139381 | A truncated log counted as complete up to a time on another clock, without the tolerance. |
| 164681 | The loss of a node counted as part of a reclaim whose notice came later. |
| 777, 4843, 5539, 8217, 16950, 73547, 87074 | Without the last second of a destroyed node's log, an upper bound on a time was used as the time. Half of the seeds now check such a log too. |

## Wrong guesses

- The first model let held ranks pass their step when a limit was set, and broke connections when a
  rank crashed. The driver does neither. The first error made the bug of seed 160 lose a step, where
  the real system would only have captured again and risked the deadline.
- Letting a cut-off node exit was first rejected, because a cluster without a provisioner loses it
  for good. But the job then stalls for ever when there is no spare, so it now exits after 20 failure
  timeouts.
- Two notices a second apart did not expose a stale synchronisation in 90 runs, even with slow
  shadows. With a wave of 1 s in place of 0.2 s, 14 of 60 runs did.
- The first regression scenario for seed 948 passed on the old code. The race needs an undecided
  append at the moment of the delegation. Named scenarios for bugs were run against the old code.

## The checks can fail

`test_mutations.py` patches each defect into the state machines. It runs once with the simulator's
invariants, and once with only the checker.

| Defect | Simulator's invariants | Checker alone |
|---|---|---|
| Commit on one copy | P1 | P1 |
| Release the newest commit early | P1 | P1 |
| Skip the epoch check | P2 | P2 |
| Accept a piece of another step | P2 | P2 |
| Restore an older commit | P2 | P2 |
| Revoke without cause | P2 | P2 |
| Switch on a stale synchronisation | P2 | P2 |
| Publish before the commit | P3 | P3 |
| Never checkpoint again | not covered | P4 |
| Relaunch on a notice | not covered | P5 |

## Limits

- The driver is a model. Its bugs, bandwidth limits and memory pressure need tests on real processes.
- In random seeds every fault ends. Only named scenarios have permanent ones.
- The ranks of a group share one stream, so races between a group's waves are not modelled.
- The margin knows the upload time only after this coordinator has saved a checkpoint in the store.
- A loss after `job.run` has returned relaunches the ranks, even after a full notice.

## Results

Measured with 16 processes on a shared, busy machine with 32 cores.

| Code | Seeds | Failed | Time |
|---|---|---|---|
| a8494e7 | 0 to 99,999 | 5 (one protocol bug, four false alarms) | 566 s |
| 82ac84f | 0 to 99,999 | 0 | 614 s |

The second run repeats the seeds of the first, so it confirms the fixes and is no fresh sample. The
rarest protocol bug took 71,010 seeds to appear, so rarer ones may remain.

With live takeover, on 10 processes and fresh seeds, with fixes between the runs (measured):

| Seeds | Failed | Time |
|---|---|---|
| 100,000 to 106,999 | 4 (one protocol bug) | 54 s |
| 107,000 to 126,999 | 2 (one protocol bug, one false alarm) | 203 s |
| 127,000 to 156,999 | 3 (one protocol bug, two false alarms) | 300 s |
| 157,000 to 181,999 | 1 (a false alarm) | 204 s |
| 182,000 to 191,999 | 1 (one protocol bug) | 66 s |
| 192,000 to 203,999 | 0 | 128 s |

## Seeds 300,000 to 399,999

Six failed, after 200,000 earlier ones had been mended.

| Seed | Cause |
|---|---|
| 345450 | A wrongful revocation. The wait for silent holders began with the first missing bundle, so bundles that went missing later got none. Each now has its own. |
| 381342 | A delegate that was cut off from everyone started with an empty plan, and relaunched the ranks that came back. It now adopts them. |
| 360297 | A false alarm of the checker: with a node's last entries lost, a hold looked like the start of a generation. |
| 312442 | Another: with the entry about a stop lost, the time until the resume was charged to a reclaim. |
| 356034 | Another: a relaunch that a corrupt bootstrap log had made necessary was charged to a reclaim. |
| 356794 | When a warned node's copies were made one at a time, a node that joined became the first target, and the copy under way was cancelled. The first target now stays. |

## Seeds 400,000 to 499,999

| Seed | Cause |
|---|---|
| 422233, 464758, 466391 | A stall. All ranks had left `job.run`, their nodes were paused, and the last commit was revoked. The coordinator then adopted the exited ranks and waited for a checkpoint from them. It now relaunches. Two of the three came from the fix for 381342. |
| 491949 | An instance that had run in the job became a shadow, and still followed its old cut. Only an instance outside every generation may shadow now. |
| 410261 | The checker blamed a reclaim for a slow store that no surviving log showed. That is now "not verifiable". |

Seeds 500,000 to 599,999 then ran on the mended code with no failure.

## Shared links and the time at risk

[FLEET-1](bugs/bug-fleet-1-notice-to-both-holders.md) and [FLEET-2](bugs/bug-fleet-2-time-at-risk.md) added two invariants, and changed the timing of every seed with shared links.

| Seed | Cause |
|---|---|
| 55605 | A copy of the commit arrived between the decision to cancel its fetch and the driver's execution of that, and was released. It is now kept. |
| 76629 | A false alarm of the checker. A rehearsal's spare failed to replay the set-up just before a notice, and the relaunch that followed was charged to the reclaim. |
| 40002160 | Another. A rehearsal's hold had waited 27 s for a slow link when a notice came, and all of that was charged to the reclaim. Such a hold still has no message. |

On the protocol with the fix for 55605, the seeds 0 to 99,999 then had one failure, 76629, in 28 minutes on a shared machine (measured). So did
4,000 seeds from 40,000,000 on, with 40002160, and 4,000 from 20,000,000 on had none. Both fixes changed only the checker, and only those two seeds were run again.

## With the cut anywhere

Fresh seeds after [the cut anywhere](cut-anywhere.md), on 12 processes of a machine at a load of 60 to 240 (measured). The aim was 100,000.

| Protocol of | From 0 | From 20,000,000 | From 30,000,000 | From 40,000,000 | Failed |
|---|---|---|---|---|---|
| 141947b2 | 3,200 | 1,050 | 360 | 450 | 2 |
| d2f851cb | 2,700 | 2,250 | 810 | 1,080 | 2 |
| 5c1b0b4d | 5,700 | 4,950 | 1,710 | 2,430 | 2 |

One of these 26,690 seeds lost a commit. None saved an inconsistent cut or gave a wrong result. Earlier bugs took up to 345,450 seeds to appear, so rare ones may remain.

| Seed | Cause | State |
|---|---|---|
| 20002200 | A full notice rolled back. The caches first refused a copy during the hold, and the upload began only after a retry, for which the margin had no time. | Fixed: during a notice the first refusal starts the upload. Of 60 variants, 12 failed before and none after. |
| 20003040 | A notice ended between the final commit and the capture of the output. Exited ranks get no hold, so the load of that commit was reported as a rollback. | Fixed: it is a pause. Of 151 variants, 29 failed before and none after. |
| 30010657, 30010696 | A notice of about three transfer times rolled back to the intact commit. One of two warned holders sent both bundles of the commit, because its link became free a few milliseconds earlier. Its own hold then did not fit. | Fixed: a holder that cannot also send the bundles that wait for it alone is rated last. |
| 20021144 | The summary counts one recomputed step after a pause that repeated none. The hold was inside a step: group 0 had completed step 12, and the commit's step, the lowest, was 11. | Fixed: steps that were reached before the capture do not count. |
| 30021679 | Three overlapping notices of 17 s, with transfers of 6 s, lost the commit. Each of its three bundles, judged alone, could wait for one holder that had time for two, so no copy of the hold was cancelled. | Fixed: the wait is judged for all bundles that are left to the same holders. |

After the last three fixes, 2,080 seeds from 30,021,400 on passed. That excludes a common regression, but not a rare one.
