# Transport

## Problem

Survivors must keep running when a peer dies, reductions must not depend on placement, and a
replacement must repeat set-up alone. MPICH gives none of these, so the runtime has its own
transport, in Python. Its overhead counts as time lost. The targets are 1.01 times MPICH's step time
for a stencil and 1.15 for a solver.

All figures are measured with 4 groups of 4 ranks on a shared 32-core EPYC virtual machine whose load
average moved between 2 and 31. They are medians of 3 to 5 alternating runs, in microseconds.
Differences under 10% are noise. Current figures are in `docs/communication.md`.

## Costs that bound the design

| Operation | Time |
|---|---|
| `sched_yield`; `epoll_wait` without events; `recv` that raises EAGAIN | 0.9; 0.6; 2.1 |
| Small `send` plus `recv` on loopback TCP | 10.9 |
| Memory fence from two lock cycles (x86 needs only one) | 0.47 |
| `Irecv`, `Isend` and `Waitall` through a ring, in one thread | 5.7 |
| `begin_step` plus `end_step` | 0.14 |

An 8-byte allreduce crosses TCP twice, so about 22 is its floor on this layout. The rest is the
interpreter: one group of 4 alone takes 24, against MPICH's 8.

## Decisions

- **One ring per ordered pair** in a group. It needs no compare-and-swap, which Python lacks. Records
  never wrap: the last one extends into a margin, so every copy is one slice assignment.
- **The fence is a lock release followed by an acquire.** x86 needs it only between publishing and
  reading the peer's sleep flag. Arm also needs it around every position. The Arm path follows the
  architecture's ordering rules and has not run on Arm hardware.
- **Eager delivery.** A waiting endpoint drains every link, so sends cannot deadlock and no
  rendezvous round trip exists. A receive posted during arrival takes over the rest of the payload.
  The price is unbounded buffering of unexpected messages.
- **The reduction tree is fixed, and the routes are free.** A rank that has collected a range of ranks
  holds one value per maximal subtree and combines only siblings. Routes can then follow groups of
  any size: collect at a leader, recursive doubling among leaders, distribute.
- **Replay works on the user's calls,** so the log does not depend on algorithms or groups.
  Unsuccessful polls are counted instead of logged, because programs spin on them.
- **Message balances are kept per peer.** The first version had one counter per rank. A moved group
  restarts at 0 while survivors keep counting, so a gather would have looked like lost messages.

## Experiments

| Change | Before | After | Kept |
|---|---|---|---|
| Poll instead of sleeping at once: allreduce; solver; 10 KB stencil | 301; 95,900; 18,000 | 67; 46,400; 17,580 | yes |
| Poll the source's link before epoll: local; remote round trip | 13.7; 28.5 | 10.9; 25.7 | yes |
| Collectives bypass the matcher: allreduce in one group; in four | 27; 67 | 24 (one run 32); 65 | yes, barely |
| `Allreduce` of 1 MB in 112 KiB segments | 6,790 | 2,710 | yes |
| 256 KiB rings instead of 1 MiB: 1 MB round trip; 1 MB stencil | 140; 21,190 | 172; 21,380 | no |
| CUBIC instead of BBR: 1 MB round trip; 1 MB stencil | 399; 21,190 | 377; 21,380 | no |
| Yield on every 8th direct poll only: allreduce | 65 | 64 | no |
| 256 direct polls instead of 64: allreduce | 65 | 71 | no |

### Waiting on a shared core

The first rule polled a fixed number of times, then compared wall time with thread CPU time. It was
fine among ranks and bad next to a busy process: each yield gave away a whole time slice, and the
message had arrived before the rule was ever evaluated. The rule now times every yield. After one
longer than 0.5 ms the rank sleeps instead of polling for 16 times that duration.

| One exchange and one allreduce on 2 cores | First rule | Always sleep | Timed yield |
|---|---|---|---|
| 16 ranks | 1,440 | 1,360 | 1,390 |
| 4 ranks and 2 busy processes | 9,460 | 610 | 640 |

## What is left

- The stencil with 1 MB faces misses its target at 1.06. Neither ring size nor congestion control
  moved it. The likely cause is the ring's second copy when all 16 ranks compete for memory
  bandwidth; this is not profiled. `process_vm_readv` would remove it, but needs ptrace permission.
- One of five runs was 2 times slower for the stencil and 11 times for the solver, while other work
  loaded the machine. MPICH's worst runs were milder, but did not run at the same moment. Suspended
  polling may amplify outside load; repeat on an idle machine and under a controlled load.
- One shared slot per rank, read with a single slice, could cut the in-group part of a small
  allreduce from 24 to about 10 (projected).
- Large reductions pass through the leaders. Reduce-scatter would spread that work over the group.
