# Wrong results at the edge of the contract

## Problem

The manual listed cases in which a plausible program got a wrong result with no error. Each needed a fix, or a
reason why no runtime can have one.

## Fixed

| Case | Options | Choice |
|---|---|---|
| A clock value that set-up broadcasts, kept outside the state. After a resume the messages of step 0 differed, so the comparison of step 0 was skipped. | Replay the old bootstrap logs at a resume: gives the right result, but changes the protocol. Compare the program's variables: timers give false errors. | One allreduce at the end of set-up digests all ranks' initial states. Equal digests must give an equal step 0, whatever the messages were. |
| `random.Random()`, `os.urandom` and `secrets.randbits` in set-up | Seed every caller from the job: `tempfile` and `uuid4` would then give a replacement the original's names. Record the bytes in the bootstrap log: does not cover a resume. | Only calls from the program's own modules are seeded. `secrets.token_*` is not. |
| An array from set-up that enters the state in a later step, as the third of three rotating levels does | Refuse it: rejects a constant that a step puts into the state. | It is labelled by its variable, so a restore writes into it. That would have made a swap that starts after step 0 alias two arrays in a replacement, so such a swap is now an error. |
| Files that a thread pool writes after their step. A takeover lost them. | Refuse threads: rejects a common way to overlap output. | A checkpoint waits for the writers. Without a thread or a child, that is one `waitid` call. |
| Rank 0 merges `glob("part_*.npy")`, and finds only its own file | Judge by the pattern alone: `snap_0.npy` may name a step or a rank. Exchange the patterns in a reduction at exit: waits for a rank that has called `os._exit`. | After the ranks exit, the agents exchange the patterns through the store, and each tries them on its ranks' files. |
| `systemd-tmpfiles` ages old output files out of `/tmp`, and the next checkpoint records the deletion | Touch the files: changes their signatures. | The agent holds a `flock` on its work directory. |
| Communication from a second thread | A check in every call costs every program. | The endpoint gets its checks when the program starts its first thread. |

## Not fixed

- **The order of `ANY_SOURCE` and the test calls.** Uninterrupted runs of such a program differ from each other, so there
  is no single right result. A rollback restores a consistent cut, and the job continues as an uninterrupted run could.
  A fixed order needs a global test for quiescence before each wildcard match, which removes the purpose of the call.
- **A nondeterministic set-up that changes the initial state too, or does not affect step 0.** A clock value in the state is
  legitimate, and a resume cannot tell it from one that is also outside. Replaying the logs at a resume would close the
  part of this that travels in messages.
- **`job.discard` after step 1.** Checking every item needs a fill and a scan of the array, which cost more than the
  copy that `discard` saves. The call is optional.
