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

## Under a launcher

If `tideover run` was killed while it was behind, and a checkpoint had reached the store meanwhile, the lines before it were lost.

An agent now keeps its text until the launcher confirms the write. If that fails, or takes over 1 s at a capture, the agent writes the text itself, as above. Both copies have one serial, and a reader shows the first.
A resume does not take an agent's copy for printed. To only wait for the launcher would have let Ctrl-Z stop all commits. To let only the agents write would have lost the last second of a killed node's standard error.

**Tests.** `tests/launcher/test_killed_launchers_lines.py`, `tests/agent/test_text_floods.py`.

**Cost.** A commit that follows printed text includes the launcher's write, which overlaps with the hashing and the copies. A record has about 12 bytes more.

A store that has room for a record and none for the lines gets the record first.
