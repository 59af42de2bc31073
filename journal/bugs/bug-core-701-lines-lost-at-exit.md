# CORE-701: the launcher dropped lines at its exit

- **Found by:** An independent tester (a language model).
- **Symptom:** A job finished while its launcher was suspended, and the store then answered slowly. `run` exited with 0 and had printed 4,354 of 12,000 lines.
- **Cause:** Since [the backlog files](bug-core-205-blocked-launcher.md), a job can end with megabytes of text that the launcher has not read. The launcher gave the nodes 8 s to end, and then cancelled their readers, which were waiting for the printer.
- **Fix:** After the nodes are killed, it shuts their sockets down and reads each stream to its end.
- **Cost:** The exit takes as long as that text does.
- **Test:** `test_launcher_prints_the_backlogs_of_a_job_that_has_finished`
