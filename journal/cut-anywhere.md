# The cut anywhere

## Problem

A cut needed every sent message to have arrived, and only a rank's own engine moved its bytes. A rank that computed with an unfinished send
blocked every checkpoint: 90 s in the first test, and for ever with an I/O server. The pause at `--max-loss` stopped ranks only at a step, commits were
ordered by step alone, and the cut's three barriers ran at group 0's agent, outside the simulator.

## Bytes in flight

| Option | Result |
|---|---|
| The supervisor runs the matcher for a parked rank | Not possible: a posted receive's buffer is in the rank's address space. |
| A marker on each link, as Chandy and Lamport send | A stream that stops inside a payload has no place for one. |
| The sender keeps each message until it is acknowledged | It costs a copy in every send. |
| The supervisor reads the links and keeps the raw bytes | Chosen. The rank's engine parses them when it next runs. |

A message can thus be split at any byte among the receiver's buffer, the backlog and the sender's queue. Rings are read without a change, and stored as
a socket would carry them. Each group reports one number, bytes written minus bytes read. A frozen group only reads, so the sum is 0 only if every
link is drained, even if some reports are stale. The hot path gains one addition for each socket call.

Two ranks can connect to each other at once, and after a takeover the peer may pick the other socket. So the state of an incoming stream belongs
to the peer, not to a socket.

## The barriers

They became phases of the coordinator's directive. That deleted the fence table, the nonce against a repeated checkpoint id, and the detection of missed
cuts, and the simulator now runs the production code. The price is four rounds of the coordinator for a cut in place of two, two of them with
frozen ranks, and frozen ranks wait for an election. Neither was measured at scale.

## Boundaries

A cut waits briefly for a boundary. After a commit elsewhere, a *standing cut* keeps a limit in place until the ranks reach it.

- The first version placed that limit only after the commit. With steps of 40 s and a checkpoint every 2 s, ranks passed the boundary between two
  cuts, and neither of two boundaries was saved (measured in the simulator). The limit now carries over without a gap.
- That caused two faults. The carry-over was keyed by the round's time, so a coordinator looped for ever within one poll. And a rank that waited at
  the limit hid a deadlock from the detector for ever, since each cut restarted the timer of the stall.
- A step counter that `job.run` resets would have made limits unsafe. The stage in the word's high bits keeps it monotonic, and makes the end of
  `job.run` a limit that is always in place.

## The return of `job.run`

The release let it return at the commit, and flushed meanwhile. Now the epilogue is checkpointed too. If the flush lost a bundle after a later commit,
the last step's state would be gone while the job finished. So the ranks wait for the store. The job's end is later by the shorter of the
flush and the epilogue (projected). The alternative, revoking later commits after such a loss, is the first thing to try if that matters.

## Live takeover

Its protocol switched at a hold of all nodes and compared digests of declared state. The planned one switches locally and compares digests of
sends, so nothing of it could serve. `abdf0b4d` has it, with its simulator and tests.

## Timeouts

A sleeping step cannot be told from a hung one, so the default timeout no longer ends a busy rank. A commit can now hold a hung rank, so commits do not
reset the count of hangs, but do reset that of crashes. Under `MPI_THREAD_MULTIPLE` a rank counts as blocked only if its other threads wait for
a futex without a timeout. A thread that polls therefore hides a deadlock, which is the safe side.

## Results

Measured on a machine with a load of 100 to 190, so there are no times. A program with a halo loop, an I/O server, a window, nonblocking reductions
and messages of up to 12 MB, and with no steps, ran on 3x2, 2x3 and 6x1 ranks through random reclaims, kills, pauses and partitions. With 20 takeovers and
10 rollbacks in all, its files, its printed lines and `tideover logs` equalled those of `mpiexec`.

One test hung without any restore. A receiver had completed all its requests while the acknowledgement of a synchronous send was queued behind its own
large message, and then waited outside MPI for that sender. Only a rank's own calls move its bytes, so the test's program now shakes hands first.
Completing a send only after the acknowledgements behind it would remove that case.

## Found by the simulator

| Seed | Cause |
|---|---|
| 747 | The commit at the end of `job.run` lost a bundle to corruption, so its flush never ended and no further cut was due. |
| 1179, 1239 | A group that had exited reported no byte counts, so its lost last message looked like a deadlock. The agent had the same fault. |
| 1469 | A new coordinator adopted the ranks of a node that had been cut off, although others had run on and committed. Ordered by step, their commits had been harmless. Ordered by cut number, they superseded later work. A commit now names its plan, and an older plan is rolled back. |
| 4990 | Under continuous cuts, ranks at the end of `job.run` counted as delayed by a cut, which hid the others' deadlock. |
| (a named scenario) | Each commit of the epilogue restarted the timer that evicts a node without store access. |
