# The ranks' logs

Lines must outlive their node, with few store requests at 1,000 nodes.

| Option | Requests at 1,000 printing nodes (projected) | Result |
|---|---|---|
| Each agent writes every second | 1,000 per second | Too many for a file server. |
| Agents forward to the coordinator | 1 per second | Rejected: per-step traffic at the coordinator, whose loss would take every node's unwritten lines. |
| Each agent writes every `nodes / 20` seconds, and at each capture | 20 per second, and one per node and checkpoint | Chosen. A rollback prints again what followed the capture. |

Keys begin with the minute of the write. With a directory per writer, a follower would list every node that the job
ever had. Repeats are stored, and the reader drops them with the launcher's filter, since no single agent sees both copies.

Standard error is a pipe to the agent. It has no step markers, so it is not deduplicated.

## What the large test found

8 ranks printed 1,000,000 lines in 25,000 steps each. Measured on a shared machine, one run each:

| Version | Run time | Effect |
|---|---|---|
| Before logs, one message to the launcher per rank and step | 19 s | Agents blocked in `sendall` for 9 s. |
| With logs | 72 s | Blocked for 11 s; nodes counted as lost, and the job relaunched. |
| One message per MiB or loop iteration | 6.6 s | No stall. |

The agent sends its buffered lines before each poll of the state machines, so a capture is never reported ahead of
the lines before it.

Reading costs time per record, not per line: those 200,000 records take 2 s, and a synthetic log of 48,000 ranks
(480,000 records in 10,000 batches) takes 16 s, or 0.13 s for one rank.
