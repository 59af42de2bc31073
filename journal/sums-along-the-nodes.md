# Sums of floats along the nodes, with MPICH's bits

## Problem

On 64 machines ROMS's closing collectives took twice MPICH's time. ROMS assembles its arrays with `Allreduce`, and ours was recursive doubling,
which ignores the nodes: every rank sends the whole buffer in every round. The roofline is about two buffers for each node, and one message per round.

## Options

| Option | Result |
|---|---|
| Recursive halving by all ranks | Not built. Each scratch block of a plan has one size, and every rank would need connections to other nodes. |
| The routes of the pairwise tree, with MPICH's tree | Chosen. MPICH's tree is the pairwise tree in which each unpaired rank takes the position of a pair, so one mapping of ranks suffices. |
| Ignore the order within a pair of operands | Rejected. Under MPICH each rank keeps its own NaN, and a sign of NaN is printed. |
| Check the result, and repeat a call that has a NaN | Chosen. Only a sum of two NaNs depends on that order, and all ranks have the same sums, so they decide alike without a message. A call in place copies its input. |

`MAX` and `MIN` stay with recursive doubling, since their results do not show a dropped NaN. So do small sums within one node.

## Results

Counted from the plans, for the node that sends most:

| Ranks, per node | Messages for 8 bytes, before | After | Buffers sent for 2 MB, before | After |
|---|---|---|---|---|
| 8, 4 | 4 | 1 | 4 | 1 |
| 448, 7 | 44 | 9 | 44 | 4.1 |
| 3,072, 48 | 304 | 9 | 304 | 3.0 |
| 4,358, 96 | 640 | 12 | 640 | 8.6 |

With the existing exchange between nodes, 448 ranks would still send about 18 buffers (estimated), since a range of ranks holds about three subtrees. So large buffers now go up a binary
tree of nodes whose root differs for each slice. Integer reductions use it too.

Measured with `benchmarks.communication --calls Allreduce` on 4 ranks of a shared Xeon virtual machine, over MPICH's time, one run each. The earlier figures are those of
[the engine's tuning](engine-tuning.md), from a C program.

| Bytes | 8 | 1 K | 64 K | 1 M |
|---|---|---|---|---|
| One node, before | 0.9 to 1.0 | | 0.57 | 0.8 |
| One node | 1.13 (1.00 to 1.29) | 1.23 (1.12 to 1.37) | 0.45 (0.43 to 0.48) | 0.46 (0.42 to 0.50) |
| Two nodes | 1.01 (0.96 to 1.07) | 0.38 (0.36 to 0.40) | 0.53 (0.51 to 0.55) | 0.72 (0.68 to 0.75) |

The transport now adds the floats itself, without a pass through the data plane. From C that showed no gain for 8 bytes on one node: 0.89 and 0.92 us, against MPICH's 1.01 and 0.85.

## What stands in the way

- It has not run on separate machines, so the gain for ROMS is projected.
- A large buffer with a NaN in every call takes both algorithms.
- The segments of a buffer do not overlap, and the node with the fewest ranks limits the number of slices.
