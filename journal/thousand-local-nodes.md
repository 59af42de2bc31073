# 1,000 nodes on one machine, with default settings

**Problem** (OLD-4, KB-56). With `bba3f8ca`, an independent tester (a language model) ran a small Python program on 1,000 nodes and 32 cores: 2,471 false losses, 7 rollbacks, all 125 GB, and 7 minutes to the first step.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| All agents shared one scheduler autogroup, and each rank had its own | While 250 nodes started their ranks on 4 cores, all agents together got a tenth of the CPU time, and a healthy coordinator was replaced | A session for each agent |
| The coordinator's work grows with the nodes, while its share of a core falls with them | At 1,000 nodes, one of three runs had 396 problems and a false election at the default of 5 s | Above 150 nodes, `run`'s default timeout grows with the square of the nodes: 32 s for 1,010 on 32 cores |
| Each false loss started a replacement at once | The tester's run | Of the lost nodes that exist and have no injected fault, 8 are replaced in each failure timeout. A return cancels the latest request |
| A node of one Python rank had 99 MiB of private memory | With the changes above, 6 of 6 runs in two series fell below 2 GB of available memory, where the benchmark killed them | From 64 nodes on, a node's fork server is a fork of the launcher's: 69 MiB |
| The caches took 85% of what was left, and kept only a thousandth of the runtime's reserve each | The same runs | 8 MiB for each node |
| At the finish every node passed the segments that it already had through 32 threads | A sample had 30,213 threads at a `pid_max` of 32,768, and 3 of 3 runs were still finishing 80 to 105 s later | Only missing segments get threads |

A supervisor descends from its node's fork server, whose memory must never have held the token or a credential. So the launcher's fork server no longer gets either:
each agent reads them from a memory file, after it has forked its server. Smaller jobs keep a new interpreter for each node, since the shared imports delay the first node.

A real fleet's replacements are other machines, and `--max-nodes` bounds them. Its provisioning is unchanged.

## Result (measured)

Ten steps of 0.5 s under `job.run`, one rank a node, default settings, on an otherwise idle virtual machine with 32 cores and 125 GB. Three runs of each version, in turn. The first pair lost CPU time to its host.

| | The first three changes | All changes |
|---|---|---|
| 1,000 nodes and 10 spares | 3 of 3 were killed: two below 2 GB of available memory, one at 4 GB after 230 s | Finished in 193, 179 and 167 s, with equal results and no loss, election or problem |
| The median of the recorded steps' ends | | 75, 57 and 51 s |
| Least available memory; most threads | | 11 GB; 26,529 |
| 200 nodes and one silent kill | One loss and one rollback; 63, 33 and 33 s | The same; 45, 33 and 36 s |

A C program of 20 steps on 1,000 nodes finished in 104 s on 16 shared cores, without a false loss (one run). Reclaims at 1,000 nodes were not repeated with the default timeout.

The gains of the first three changes were not measured one by one. At twice the density, 250 nodes on 4 cores with a timeout of 5 s, a kill still caused 8 false losses, but no second rollback.

**Unexplained.** One run before all changes stayed at step 0 after its false election, idle. CORE-801 has that symptom, but was not shown to be the cause.
The slow finish went away with its threads, but no run showed that thread creation had failed, and no message named a shortage.

## Rejected, without a trial

- A timeout that grows after each false loss would break the promise that a silent node is found within `--failure-timeout`.
- One template process that forks every node's server: the server would be neither the agent's child nor in its process group, on which the memory budget and the injected faults rely.
