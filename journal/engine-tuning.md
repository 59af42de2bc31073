# Tuning the engine in the rank

Measured with a C program on 4 ranks of a loaded Xeon virtual machine, against MPICH 4.3.2 with its defaults. Each figure is the median of nine
batches in one run, in microseconds, and runs differ by about 10%. The sender changes its buffer before each call.

| Change | Call | MPICH | Before | After |
|---|---|---|---|---|
| Ordinary stores into the cells, except on AMD | `Sendrecv`, 64 KB | 22 to 25 | 22.6 | 16 to 19 |
| | Round trip, 1 MB | 279 to 322 | 298 | 232 to 238 |
| Floating-point sums use vectors | `Allreduce`, 512 B | 1.6 to 1.8 | 2.2 to 2.5 | 1.3 |
| | `Allreduce`, 64 KB | 65 to 71 | 65 to 70 | 39 |
| | `Allreduce`, 1 MB | 1,030 to 1,170 | 1,080 to 1,180 | 885 |
| No `epoll_wait` in a rank without sockets | `Iprobe` | 0.09 | 0.43 | 0.15 to 0.18 |
| The next cell is prefetched for writing | `Sendrecv`, 512 B | 1.2 to 1.5 | 1.00 | 0.84 |
| A wait spins on the rings alone, and a receive prefetches its slot | `Sendrecv`, 8 B | 0.9 to 1.3 | 0.59 | 0.56 to 0.64: no gain shown |

On 32 ranks of one node, recursive doubling took a `Barrier` from 5.5 to 2.5 us (radix 4: 2.7; MPICH: 2.0). In that single run, over MPICH's time:

| Bytes | 8 | 512 | 4 K | 64 K | 256 K | 1 M |
|---|---|---|---|---|---|---|
| `Sendrecv` | 0.71 | 0.63 | 0.55 | 0.79 | 1.41 | 0.95 |
| `Allreduce` | 1.11 | 1.69 | 1.34 | 0.93 | 1.09 | 1.34 |
| `Bcast` | 0.92 | 5.5 | 0.76 | 0.76 | 0.82 | 0.66 |
| `Alltoall` | 0.67 | 0.66 | 0.85 | 0.99 | 1.13 | 0.68 |

The `Bcast` of 512 bytes was not repeated or explained.

Non-temporal stores had won between the dies of an EPYC ([engine](engine.md)), so they stay there. That was not measured again.
LLVM vectorises no loop of the native code, since every address is an integer. The sums therefore use a primitive.

## What failed

- **Two rounds of `Allreduce` in one exchange** among four ranks of a node, with MPICH's bits: 1.11 to 1.15 against 1.14 at 8 bytes, and 1.5 to 1.9 against 1.3 at
  512. A third message costs as much as the hop that it saves.
- A higher inlining threshold did not change the library's size.

## What stands in the way

- **Small collectives at 0.7.** `Allreduce` of 8 bytes takes 0.9 to 1.0 of MPICH's time. A message to the own rank takes 0.5 us without any cache miss,
  in a flat profile, so two rounds cost 1 us of instructions. One shared line per rank would take about 0.3 us, but cuts, logs and the diagnosis of
  mismatches would each need a second path.
- **A large `Allreduce` on many ranks** sends the whole buffer in every round. Slices would halve that, but under MPICH each rank has its own result for two
  NaNs or two zeros.
- **0.8 on a model inside one node.** MPICH has 19% of MITgcm's samples, including the waits for the slowest rank. Even a free library would not reach it.
