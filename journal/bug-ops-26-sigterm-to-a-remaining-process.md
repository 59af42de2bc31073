# OPS-26: SIGTERM to all processes of a node ended a process that outlives its rank

- **Found by:** An independent tester (a language model).
- **Symptom:** The half-written file of a background process was published, with exit code 0.
- **Cause:** Only the rank's handler checked for the node's signal, and the rank had exited.
- **Fix:** If the ranks' parent has reaped an orphan and has got SIGTERM since the rank's start, it reports the rank as killed by that signal.
- **Cost:** Such a rank repeats the code after `job.run`. Its exit is reported no sooner than 0.5 s after the last orphan's.
- **Test:** `test_process_that_outlives_its_rank_is_started_again`
