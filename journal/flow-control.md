# Flow control

## Problem

A waiting rank reads all its links, so a fast sender filled its receiver: 1.4 GB in 15 s ([LIMIT-112](bugs/bug-limit-112-unbounded-sender.md)).
A bound must not stop two kinds of program. MPICH buffers any number of small messages, so programs receive those late. And the manual of `bba3f8ca`
said that a standard send never waits, so jobs may rely on that for large ones too.

## Options

Only the last row of each group was built. The others were rejected on paper.

| Question | Option | Result |
|---|---|---|
| The bound | The receiver stops reading a link | A posted receive from that peer, or for any source, must read past everything. A waiting byte also looks like a stalled link to the diagnosis. |
| | The receiver sends a pause | It comes after the sockets are full: megabytes for each of thousands of senders. |
| | A rendezvous for every large message, as in MPICH | A round trip for each halo, and two ranks that both send first would stall in every step. |
| | Credits, and a rendezvous beyond the window | Chosen. Within the window a message is sent as before. |
| When the window grows | After a timeout | A receiver that waits long for a third rank looks like a deadlock. A rate that finishes 2.8 GB in a minute bounds nothing. |
| | When the coordinator finds a deadlock | It takes two failure timeouts for each pair, and one rank that polls prevents it. |
| | When a probe finds a cycle of waits (Chandy, Misra and Haas) | Chosen. Time decides only where a rank cannot name what it waits for. |

A window is 256 MiB divided by the receiver's senders, from 128 KiB to 8 MiB. Until its first credit a sender assumes that all ranks send.
A small message beyond the window is written at once, and only its completion waits: otherwise an `Isend` would need a further call of its sender, which MPICH does not.
Large messages leave a quarter of the window to small ones, and each kind has its own extension. Otherwise one small message behind many large `Isend`s would pull those in.

All of the protocol is ordinary bytes on the links, so a cut, a switch and a shadow's log treat it like any message. A shadow lifts its windows to other groups.

## What went wrong

- **Probes hid every deadlock.** They were repeated four times a second, and counted as no activity in the engine. But the coordinator also needs the kernel's byte counts
  to stand still. A backoff would have left a cycle that closes late undetected until the next probe, and so have caused a false diagnosis. Now a blocked rank probes only on request.
- **A payload waited for ever after a rollback.** Its clearance was in a backlog, and nothing asked for a connection. The random test has so much other traffic that it passed; a halo test failed.
- A shadow that waits at a mark has finished its call, so that call's list of requests has no next entry. Found by reading.

## Results

Measured on 4 cores of a shared machine with a load of 45 to 115, so small differences are noise. *Before* is `bba3f8ca`. Runs alternated.

| Case | Before | After |
|---|---|---|
| The receiver's peak in LIMIT-112 | 1,375 MiB after 15 s | 31 MiB |
| Rank 0 receives 12 MiB from each of 47 ranks in turn, three times | 0.60, 1.41, 1.14 s; 63, 540, 461 MiB | 0.59, 0.65, 0.66 s; 63 MiB |
| `Sendrecv` of 8 bytes to the own rank, best batch | 159, 160, 160 ns | 174, 172, 173 ns |
| `Iprobe`, likewise | 56, 51, 50 ns | 55, 55, 55 ns |
| `Sendrecv` of 8 bytes in a node, median | 0.66, 0.64, 0.52 µs | 0.73, 0.65, 0.77 µs |
| `Sendrecv` of 1 MiB in a node | 365, 302, 232 µs | 262, 251, 335 µs |
| `Sendrecv` of 16 MiB between nodes, which is now a rendezvous | 13.8, 8.8, 9.3 ms | 7.5, 11.8, 8.7 ms |
| `Allreduce` of 8 bytes in a node | 1.01, 1.29, 1.21 µs | 0.91, 1.22, 1.19 µs |
| `Alltoall` of 1 MiB between nodes | 1.67, 1.08, 1.07 ms | 1.08, 1.61, 1.11 ms |
| Saving and restoring a million unreceived messages, CPU time, one run | 41 s | 0.7 s |
| The same for 50,000 small `Isend`s that are not waited for | 4.8 s | 1.6 s |

`step_time` with unbound ranks gave the stencil 1.63 (1.53 to 1.72) of MPICH's time without this change and the new heap, and 1.63 (1.52 to 1.73) with them. Against `bba3f8ca` itself the stencil
was 6 to 9% slower in three such runs, within their intervals. That needs a quiet machine.

The second row may be the cause of ROMS's slow gathers on 64 machines (KB-61): a root that waits for one rank used to copy all others' arrays twice, into new pages. It was not run there.

## What is left

- While a rank on the probe's path polls, waits for any source, or has a second thread in MPI, the window for large messages grows by its size for each second of the longest stall. MPICH's does not.
- A sender that never ends, and whose window thus keeps growing, delays the diagnosis of its receiver's deadlock.
- `Bsend` and freed requests never wait, so their sender's memory has no bound. MPICH fails in the first case, and has none in the second.
- The interpreter saves and restores each pending request, in about 90 µs.
- A one-sided access is still copied whole at its origin and at its target.
