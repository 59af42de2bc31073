# A held group must not change while its peers run

## Problem

Of 100,000 seeds on `225b69fb`, two failed. Seed 2048221 gave an inconsistent cut. A group was held at a checkpoint and missed the order to resume, its peers resumed and sent it a message,
and the job then rolled back to that checkpoint. The held group already had that position, so it entered the new generation without a load, and kept the message.

My first guess was that the supervisor goes on reading its links after the capture. It does not: `MpiService.save` stops that, and a new generation closes the sockets. For messages only the
simulator's model was wrong, and it now leaves them unread too. No invariant changed, and the seed is saved.

But the file server, which the simulator does not model, did serve its peers during a hold. A resumed peer's append would have survived the rollback, and been repeated. That was found by reading, and not reproduced in a job.

## Options

| Option | Verdict |
|---|---|
| Load again whenever the generation changes | A pause without a replacement would restart the survivors, against P5. |
| Serve no call during a hold | Another group's capture may still read a file through this one. |
| Each call names the last checkpoint that its sender has left, and waits while the receiver is held at that one | Chosen. A new generation closes the connection, and the call with it. The simulator has the whole sequence. |

At first a server did not confirm that its group goes on, so a rank's first call could overtake that message, and replies did not wait. [KB-1](bugs/bug-kb-1-append-survives-rollback.md) has both fixes.

## The other seed

Seed 30202006 cost only time, and is [fixed](bugs/bug-kb-20-copies-within-a-notice.md). Two of three nodes get 21 s of notice during a flush of 15 s. The hold begins after that flush, too late for its copies, and the job repeats six steps although they would have fitted.
