# Preflight checks

A false refusal costs a replacement in the middle of a job, so each check refuses only what cannot work.

Peak descriptors, sampled every 0.1 s, for a program with a ring exchange and a reduction:

| Nodes x ranks | Busiest agent | Launcher | Required: 64 + 10 R + 2 (N + K) |
|---|---|---|---|
| 2 x 1 | 36 | 17 | 80 |
| 2 x 24 | 266 | 17 | 310 |
| 12 x 1 | 58 | 27 | 100 |

A program with more peers per rank needs more. A rank without state had 5 to 6 MB of private memory.

- Memory is compared with the total, not with what is free, which a passing load can lower.
- The cache's default budget came from the machine's free memory, also inside a Slurm or Kubernetes memory limit,
  where filling it would get the node killed. It now respects the control groups. That is tested on copies of their
  files, not under a real limit.
- A node that joins ignores a failed write probe unless the store rejected it: a takeover needs no write, so a full
  store must not block it.
- A timeout of the connection to the node's own advertised address is a warning. A NAT need not loop back.

## Address space

Two nodes of one rank with 100 MB of state and a checkpoint every 0.5 s, on 3 cores, where an agent starts with 240 MB. Each limit ran once, while threads still had stacks of 8 MiB.

| `ulimit -v`, MiB | 300 | 500 | 700 | 1,000 | 1,400 |
|---|---|---|---|---|---|
| Result | OpenBLAS aborts | Agents cannot start threads | Agents are lost | It finishes | It finishes |

So the check requires the agent's measured size plus 640 MiB. That size is measured, since OpenBLAS reserves memory for each core.
Sockets beyond the formula of descriptors go to [holders](socket-holders.md).
