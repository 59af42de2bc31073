# Communicators across steps

## Problem

A replacement runs set-up and step 0, then loads a piece. A communicator from step 50 therefore did not
exist in it. In the state it was refused. Outside the state it ended in mismatched collectives, or, if
the variable still held an older communicator after a relaunch, in a silently wrong result.

## In the state

A communicator is a value: members, context and grid. It is stored as an object with a state dict, so
the stored format did not change, and a restore binds it without communication.

## Outside the state

Libraries memoise `Split`, and the first call can fall in any step. A replacement repeats that call alone.

| Option | Outcome |
|---|---|
| Refuse any use in a later step | Safe, but rejects ordinary programs. |
| Relaunch at every takeover while such a communicator exists | Safe, but gives up P5 for the rest of the job. |
| Survivors repeat the creating call at their next use | Fails if another collective lies between creation and use, for ranks with `UNDEFINED`, and for shadows, whose log has no such call. Not built. |
| Derive the context from the call site, so that `Dup` needs no peers | Two `Dup` calls from one line would share a context. `Split` still needs the peers' colors. Not built. |
| The piece lists the live creations, and the replacement answers from that list | Chosen. Ambiguous cases relaunch. |

The difficulty is to tell a repeated call from a new one with the same line and arguments. A call is
answered from the list only if exactly one entry matches, that communicator was used in a later step
than its own, and the line has never made one that is gone. A line that has, and whose communicator
was not reused, is making temporaries: that call runs normally. Everything else relaunches the ranks, after
which all caches are empty. So does a rollback to a step before the cache was filled, since no piece knows it.

Uses are seen by a stand-in for the endpoint that removes itself at the first access, so calls have no check.

A wrong guess remains possible: a cache gets a second key, with the same line and arguments, before the
replacement has needed the first. The other ranks then wait in a call that the replacement skips, and the job
stops with a mismatch or a deadlock. Resuming it relaunches the ranks.

## What cannot work

`if step == 50: rows = comm.Split()` is state outside the state. A communicator that the piece does not list
raises on use. A missing one is harder, since `if rows is not None` skips it silently.

| Option | Outcome |
|---|---|
| Report every missing communicator at the end of the run | Fails a correct job whose cache is only needed in its first phase. Not built. |
| Report it in the step in which its constant period predicts a use | Built first, then removed. It missed irregular uses, failed a cache whose regular use ended just before a restore, and spoke only after a fault. |
| Refuse every such communicator unless `functools.cache` holds it | Sound, but rejects `if rows is None: rows = ...`, which works. Not built. |
| Read the call's source, and refuse at the next checkpoint unless a guard looks up the result's name | Chosen. It needs no fault, and no piece with such a communicator is committed. |

A first version counted any exception handler, any earlier `try` with a `return`, and any frame without source as a
guard. pytest's own frames then made every call a cache. A guard must now name the result.
`if step == 50 and rows is None` still passes as a cache.

## Faults found on the way

- After a relaunch the parent of a chained call (`Dup().Split()`) has a new context, so the child's entry
  never matched and was reported as missing.
- A relaunch counted a cache's line twice. It then looked like a line that makes temporaries, and a rollback over
  the repeated call stopped the job. `tideover verify` found this.
