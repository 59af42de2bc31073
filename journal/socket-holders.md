# Socket holders

## Problem

Two ranks of different nodes that exchange a message have a TCP connection. The agent and the supervisor each kept a descriptor for every one of their node's:
145,152 if 48 ranks exchange with all of 3,072, and up to twice that if both ends connect at once ([LIMIT-104](bugs/bug-limit-104-ext-6-link-descriptors.md)).
The agent's duplicate keeps a connection open when a rank ends, and shows the kernel's byte counts. The supervisor's lets it drain the link at a cut.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Count the worst case in the preflight check | It refuses halo exchanges, which need a few sockets per rank and have always worked with a limit of 1,024. |
| One connection per pair of nodes | A further copy and a wake-up for each message, and a new cut. |
| Borrow the rank's own descriptor with `pidfd_getfd` | A rank that has exited, or has not read its notices, has none. |
| Leave the sockets in flight in a Unix socket | The kernel limits those too, for each user. |
| Further processes hold the sockets beyond a share of the limit | Chosen. The limit is for one process, and nothing changes below that share. |

An instance keeps an eighth of the spare descriptors' worth of sockets as before: about 65,000 under systemd's limit. The others go to a holder, which has one channel to the agent and one to the supervisor.
The supervisor borrows a socket to pass it to its rank or to drain it, and asks for the readable ones each millisecond of a drain. A holder has no epoll set, so a message costs nothing more.

## What else grew with the pairs

- **Handshakes.** All started at once, with a timeout of 5 s. Now a node has at most 1,024, divided among its peers. A waiting one is dropped if the peer has connected the pair, so few pairs have two sockets.
- **Descriptors in flight.** A computing rank reads no notice, and its unread sockets count against the user's limit. They now take at most an eighth of it.
- **The cut.** The supervisor read one `AddConnection` in each turn, and each turn of a cut sums all links. With 6 x 48 ranks, a cut during the first exchange took 336 s. It now reads all that wait (`tests/supervisor/test_connection_batches.py`).
- **The byte counts** of a stalled node take 12 µs per socket. Above 1,000 sockets they are skipped while connections arrive, and reused for up to a quarter of the failure timeout.

## Results

Measured once each, on 3 cores of a shared machine with a load of 50 to 100.

| Case | Result |
|---|---|
| 2 x 48 ranks, all pairs, limit 2,048 | It finishes in 11 s. Before, the job failed. |
| 6 x 48 ranks, all pairs (11,520 sockets per node), limit 4,096, a checkpoint every 20 s | The first exchange takes 21 s, and each later one 0.2 s. |
| One agent's `RankLinks` against 63 mock peers, 145,152 connections, limit 20,000 | 64 s of CPU time, 2,463 descriptors, 8 holders, 400 MB. No handshake timed out, and the event loop's longest pause was 1.4 s. |
| The byte counts of those | 1.6 to 1.8 s |

A job of 3,072 ranks with all pairs was not run. By the third row its first exchange takes about a minute, and again after each rollback.

## What is left

- A rank itself needs a descriptor for each peer, as under MPICH on TCP. If its hard limit is lower, the job stops by name at that connection, since no check can know the pattern earlier.
- Each turn of a cut still sums all of a node's links in the interpreter.
