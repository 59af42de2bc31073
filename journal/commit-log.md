# The commit log and the control protocol

## Problem

A checkpoint needs one atomic commit point, and the coordinator's role needs an election and fencing,
on a cluster of which any part, or all, may vanish.

## Options

| Option | Verdict |
|---|---|
| A quorum service on the nodes | A squeeze can take the quorum. |
| A quorum service elsewhere | One more thing to run, and the store is durable already. |
| A lease object in the store | Safety would depend on clocks. |
| Numbered records, created if absent | Chosen. An append takes 4 to 9 ms through the file server under bulk load (measured). |

For the messages:

| Option | Verdict |
|---|---|
| Commands and acknowledgements (prepare, cut, copy, switch) | Every pair of a phase and a fault needs its own clean-up, and a new coordinator must find out which phase it inherited. Not built. |
| Whole-state reports and directives | Chosen. A round recomputes all orders from the reports, so an interruption needs no code of its own. It costs O(nodes) per round. |

## Details that were not obvious

- **The unit of placement is a node's group of ranks,** not a rank. Shared memory and the routes of
  collectives then never depend on placement, and the plan has one entry per node. The price is coarse
  packing: a survivor takes a whole group or nothing.
- **Ranks get their sockets from their agent.** The alternative was a table of 48,000 rank addresses on
  every node. The agent also keeps a duplicate of each socket, so a crashed rank is reported once, by its
  agent, and not as a broken link by every peer.
- **Holders pull.** With pushes, a node could hold a piece of a newer term without having heard of that
  term, and a deposed coordinator could order it released.
- **Garbage collection names an epoch.** A deposed coordinator's late deletion then cannot touch what a
  successor uploaded.
- **A stop record lets a resume skip two timeouts,** since it proves that no holder is coming back.

## What failed

The first layout had records at `log/INDEX` and checkpoints at `checkpoints/ID`. Ids restart with a new
job, so after `--fresh` a paused node of the old job could have filled a slot of the new log, or deleted
the new job's checkpoints as garbage. Both now lie below a random job id, and every read of the tail
checks that id.
