# EXEC-37: a permanent restart file was deleted at the exit

- **Found by:** An independent tester (a language model), in a check of the fix for hooks that move restart files.
- **Symptom:** A model keeps every Nth restart file and its hook uses `mv`. After a restart at such a step the file was
  missing, with exit code 0.
- **Cause:** Once the model had removed any restart file, all copies that had been put back were removed.
- **Fix:** They stay, unless a trial restart shows that the model fails to remove such a copy, and it has never kept a
  file while it removed a later one. A model that computes the names to remove is now exact.
- **Later fix:** If a model removes only the files of its own process, and keeps some, the copies are ambiguous files as
  in [K15](bug-k15-pub-13-lost-records.md): a run from the beginning shows which stay, or the job stops.
- **Open:** If a restart follows every file that the model would keep, it looks like a model that keeps none.
- **Rejected:** Keeping every copy. A model that keeps only its newest file would get one more at each restart.
- **Cost:** Without the restart check, that model does get them.
- **Tests:** `test_permanent_restart_file_*`

**Failed attempt:** To treat every such copy as ambiguous passed the open case's test. But a plain model that keeps only its
newest file then needed a run from the beginning after any restart, so each long run of it would stop at its end.
