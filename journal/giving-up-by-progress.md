# Giving up depends on progress

**Problem.** The coordinator counted crashes by step, in its memory, and did not count lost nodes. So three distant faults failed a program whose step never rises,
each new coordinator forgot the count, and a fault that kills the whole node, such as `memory.oom.group`, was repeated without end.

**Decision.** `Record.failed_attempts` has what has gone wrong since the job last advanced, and `coordinator/attempts.py` keeps it. A change is appended as soon as the log is free.
No rollback waits for that record. A resume after an outcome starts at 0.

| Fault | Limit | Reset by |
|---|---|---|
| A crash, or a sandbox that does not answer | 3, or 6 with no commit | Two steps beyond the highest failed one, or two commits since the first of them |
| A step timeout | The same count | The same, but commits count only while steps or calls rise, since a commit can hold the hang |
| A loss before the end of any notice, a crash on a warned node, or an eviction for a failing link | 12 for each group | One commit beyond the highest at such a loss; below that, a resume from a higher commit than any since the revocation |
| A kill that the node's cache explains; a loss at the end of a notice | None | |

**Why for each group.** A fault of the program hits the same groups in every attempt, and reclaims spread over all. A loss of many nodes counts once for each of their groups.
With 1,000 groups, a storm needs thousands of losses without one commit to reach the limit. The price: a fault that picks a random group in each attempt uses up to 12 nodes per group.
With one or two groups, nothing tells 12 reclaims without a notice and without a commit from a fault, so the job stops, and can be resumed. The 12 is a judgement, not a measurement.

**When the coordinator dies too,** its successor counts the groups that it misses. During a shortage, single nodes may come, lead and go without running a rank. So the record says whether every group had an unwarned
node, and otherwise a successor counts nothing.

**A notice does not excuse every loss.** A service manager may stop the unit whose rank the kernel has killed, and the agent takes that SIGTERM for a notice.

## What failed

- **Resetting the losses by the live step,** as for crashes. After the loss of all nodes the failed step is unknown, and each attempt passed the commit's step. A job on one node still ran after 30 nodes.
- **The newest commit at the last fault as the mark.** Faults with one commit between each two then add up. The mark is that of the first.
- **Dropping the limit of 6.** It stops a program that crashes whenever it saves, at a later step each time.

## Left open

After a second revocation among the repeated commits, losses add up until the job has passed the highest commit from which it has resumed. Otherwise a fault that only sometimes kills all holders would reset the count.
