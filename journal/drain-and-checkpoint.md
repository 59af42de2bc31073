# Drain and requested checkpoints

Both must survive a change of coordinator, and a drain with no replacement must not harm the job.

## Drain

| Option | Result |
|---|---|
| A notice of `--notice` | Rejected on reading the code: with no replacement the job pauses at the last safe moment. |
| A notice without a deadline | Rejected likewise. A warned node's copies do not count, so a two-node job would commit through the store, and a recovery could not use the node. |
| The command waits for a spare, then sends a notice | Rejected. A reclaim can take the spare afterwards, and the launcher never learns that a node is needed. |
| The agent reports `is_draining`, and the coordinator treats it as warned only while `--nodes` others remain | Chosen. The request lives on the node that it concerns, and each coordinator derives the same decision. |

An active drain has a deadline of set-up plus `--max-loss`. An infinite one was the first plan, but only the
deadline ends the wait for a shadow that is slower than its primary. A node that has been dismissed stays
active even if the job needs it again, since it is already exiting.

## Checkpoint

A target step taken from the status is up to a heartbeat old, and a paused job never reaches that step
plus one. A request is instead an epoch from the first coordinator that answers. Checkpoint ids are epochs too, so
"the cut began after the request" is one comparison under any later coordinator. A commit also counts if no rank
has work beyond it: the final one, the current hold, or the newest during a recovery.

A running flush is not abandoned for a request, because periodic requests could then starve every flush.

## Checks

Three simulator seeds in 23 have these operations, alone or among other faults. The residues are those that no
formerly failing seed has, so those seeds keep their scenarios.

Seeds 3140 and 3756 repeated steps in a scenario that forbids it: a drain used the only spare, and the last node was then
reclaimed during a store outage. No protocol can save that state, so the scenario was wrong. Those that rely on a ready
spare now drain single nodes, with one more spare for each, and still forbid every loss.

In seed 25864 a draining coordinator delegated in the middle of a recovery from a pause, which its successor then counted
as a rollback. A drain now begins only while the plan is running.
