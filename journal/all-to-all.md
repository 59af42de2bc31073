# All-to-all routes

## Problem

The first all-to-all had one connection per pair of groups. That is linear per node but quadratic in
the job: 1,000 nodes of one rank would open 500,000 connections, or twice that when both ends connect at
once. Split communicators were worse. With one communicator per column of a 64 x 48 job, every rank is
alone in its group, so a node had 48 x 63 = 3,024 peers, and 47,952 at 1,000 x 48 (computed).

## Options

| Option | Peers of a node at 1,000 x 48, world | Network crossings per byte |
|---|---|---|
| Direct between gateways (before) | 999 | 1 |
| Bruck's algorithm over ranks, radix 2 | about 48 x 2 x 11 (computed, not built) | about 5 |
| Bruck's algorithm over groups, through gateways, with a large radix (chosen) | 139 | at most 2 |

The radix is at most 64, and at most 16 per rank of the smallest cluster. So the lab's world still
exchanges directly, and transposes there pay no second crossing. Blocks carry a label, which lets empty
ones stay at home: a sparse `Alltoallv` forwards only what it has.

The old gateway rule, the sum of both group indices modulo the group size, does not carry over: with a
stride of 32 and 48 ranks it selects only 3 gateways. The gateway now follows the digit.

## Figures

`python -m benchmarks.collective_growth`. Measured on 3 cores of a shared machine, one run each, so the
times only show the trend. Sockets are those of the busiest node after `Alltoall`, `Split`, `allgather`,
`gather` and `scatter`.

| Nodes x ranks | Sockets before | After | `Alltoall` of 8 bytes before, ms | After |
|---|---|---|---|---|
| 4 x 4 | 9 | 9 | 8.3 | 8.1 |
| 16 x 1 | 30 | 30 | 11.8 | 10.9 |
| 64 x 1 | 126 | 23 | 105 | 54 |
| 256 x 1 | no result in 90 s | 50 | | 544 |

## Other growth

- `Split` sorted one Python tuple per rank on every rank, and logged the member list. It now sorts in
  NumPy, and members in arithmetic progression (rows, columns, halves) are a `range` in memory and in the log.
- Rings were 256 KiB for any group above 16 ranks, so shared memory was quadratic in the group size.
  The capacity now falls with the size, which bounds the rings into one rank at 16 MiB.
- Trees, recursive doubling and scans were logarithmic already.
- The results of `Allgather` and `Alltoall` hold one block per rank on every rank. No route changes that.

## Connections per node

`uv run python -m benchmarks.collective_growth` computes from the routes how many pairs of ranks one node connects, once the
program has used every collective but the scans. A scan adds up to log2(ranks) peers per rank. A pair has two sockets if
both ranks connect at once.

| Nodes | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|
| 1 rank per node | 15 | 22 | 45 | 55 |
| 48 ranks per node | 21 | 72 | 57 | 139 |
| 48 communicators, each with one rank per node | 720 | 1,056 | 2,160 | 2,640 |
