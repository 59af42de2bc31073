# Provisioning across coordinators

**Problem.** A request costs money and takes minutes, and the coordinator often changes in that time: a
warned coordinator delegates at the moment when a replacement is needed. A successor that counts only
connected nodes would request every booting machine again.

| Option | Why not |
|---|---|
| Tell the hook the desired total | Moves the bookkeeping, the limit and the fallback into each user's script. |
| Requests in the commit log | Puts provisioning in the path of commits, and in the simulated protocol. |
| One overwritten object | A deposed coordinator and its successor can both use the last free slot. |
| **Numbered versions, each created if absent** | Chosen. None of the others was built. |

A version holds the whole state, timers and backoff included, so the policy is a pure function and a
successor needs one read. Superseded versions are emptied and not deleted, so a stale writer still
collides. Timers use wall clocks, which affects only when a timeout ends.

The record precedes the command. A crash between them wastes one boot timeout; the other order could
leave a machine that nobody releases. For the same reason a failed request is followed by a release.

Releasing a node as soon as it is lost would be wrong: it may be cut off with the only copy of a
committed piece. It is replaced at once, and released only when its heartbeats have stopped.

Commands first ran as event-loop tasks. Waiting for them at exit kept the loop, and so the control
connections, open, so they now run in a thread pool that is joined after the loop has closed.
