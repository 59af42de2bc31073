# KB-28: `logs` lost lines of committed steps

**Found by** reading; the manual stated it. An independent tester (a language model) once missed 117 lines.

| Cause | Fix |
|---|---|
| A commit did not wait for the lines, and no rollback prints those before it again. | A node announces a bundle once its lines are in the store. If that fails or takes over 1 s (up to 5 s in a large job), it sends them to the coordinator, which writes all that it has before the record of a commit. The ranks and the copies do not wait. |
| The source of a takeover could end with unwritten lines. | A switch sends them to the coordinator, and asks no store. It waits for that for at most 1 s. |
| A writer dropped what exceeded 64 MiB. | The rest waits in a temporary file. Only without room there is it dropped and marked. |
| `--follow` listed only the last 30 minutes. | The periodic wide listing has all minutes, in at most a tenth of the time. `--since` and `--tail` no longer apply to later batches. |

To put the unwritten batches into the bundle would need no wait at all. But a node without the store would copy its whole backlog at each commit, and a load would have to tell which batches a merge has absorbed.

**Tests.** `tests/end_to_end/test_committed_lines.py`, `tests/store/test_rank_logs.py`.

**Cost.** With agents, a commit's latency includes a write of the lines, which overlaps with the hashing and the copies, and one by the coordinator.

**Open.** A commit does not wait for the launcher of `tideover run`. If that is killed while it is behind, and a checkpoint has reached the store meanwhile, the lines before it are lost.
A store that has room for a record and none for the lines gets the record first.
