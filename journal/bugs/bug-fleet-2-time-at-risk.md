# FLEET-2: slow commits broke `--max-loss` without a message

## Problem

An independent tester (a language model) slowed one link, so that a piece took 32 s. With `--max-loss 6s` the job had over 18 s at
risk and said nothing (measured). The bound only shortened the interval, by the latency of checkpoints that had finished. A dead store
or expired keys (K33) had the same effect.

Seed 20049746 was the same bug. Its only node could not write to the store for 120 s, ran 600 steps, and had to repeat them after a hang.
That exceeded the simulator's time limit, and had been taken for a fault of the limit.

## Options

These were reasoned about, and only the last was built.

| Option | Problem |
|---|---|
| The coordinator starts a hold | A hold replaces the running attempt, which may be about to commit. With long steps that is every time. It also needs room for a third checkpoint. |
| The coordinator starts a cut and does not decide its step | A successor must inherit the time. With a dead store no successor can be elected, and the ranks run on. |
| Each agent sets a step limit by its own clock | The coordinator must tell such ranks from a deadlock, and a replacement must inherit the time. |

A hang also stops commits, and with the defaults the pause precedes the step timeout. So hangs and deadlocks are ignored only
while a group has reached its limit and no cut is pending.

## The slow link

The hedge already avoided a slow path or receiver, once half of the copies had ended. With two or three nodes that never happens, so it
also starts after a quarter of `--max-loss`. If the hedge is late too, the sender is to blame.

Its eviction costs a rollback of nearly `--max-loss`, and the coordinator does not know how much of the copy is left. So it waits for as
long as the rollback would cost, which at most doubles the loss (projected). A takeover would have to cross the same link.

Measured on real processes, in the tester's case: the job paused, evicted the node after waiting 6 s, and went on with the spare.

## Wrong guesses

- That a pause stops the ranks where they are. Each cut moves them to its limit, and they took another step or two when a hold ended.
  Three takeovers during a slow store put 15.4 s at risk with a bound of 15 s (seed 40001112). The limit now precedes the resume. The cut's own
  steps remain, and the simulator allows two for each further cut. To remove them, a cut would have to keep the pause's limit.
- That a pause does not affect the measured steps, which the simulator takes as given. On real processes some ranks wait inside a step, so one
  pause of 19 s raised the estimated commit latency to 5 s, and would have counted as the longest step for six hours. Such a step is no longer timed.
- That `store_outage` would expose a capture that counts as a commit. An append can land during that fault, so the mutation uses a read-only store.
- Ranks that pass a cut without a capture are not paused until the cut is restarted. The simulator allows two failure timeouts for that fault.

## Cost

A job whose commits take over 45% of `--max-loss` now waits for them in every interval (projected). It used to exceed the bound with one warning.
