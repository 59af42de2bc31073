# K15 and PUB-13: a restart lost records without an error

- **Found by:** K15: the project's own records. PUB-13: an independent tester (a language model).
- **Symptom:** With the client or markers, records in a model's own buffer or in a writer thread, and a history file
  that start-up removes, were lost with exit code 0.
- **Cause:** Any open file of a model with `libgfortran` counted as flushed, threads and `--flushed-files` were trusted,
  and a missing history file was skipped.
- **Fix:** Only descriptors with libgfortran's `O_CLOEXEC` count as its units. A removed history file is an error once the model writes it again; an error at the removal stopped models that had finished with the file. The restart check shows the loss in a thread or a falsely declared file.
- **Cost:** A marker model with `libgfortran` needs `--flushed-files` for a file that it keeps open through `open(2)`.
- **Tests:** `test_k15_*` in `tests/compiled/test_inexact_restarts.py`,
  `test_history_file_removed_by_restarted_model_is_reported`

## A file with one record, and a finished file that the start-up removes

- **Cause:** A restart that overwrites a file's only record makes the same system calls as a correct model that writes
  the file twice. Only a process that has run through both writes can tell them apart.
- **Fix:** Samples of the directory show which files one process replaces or removes, and which ones every start-up
  writes or keeps. Any other file that a restart has overwritten or removed is ambiguous. A run of up to 10 minutes is
  then repeated from its beginning and compared. A longer one stops before its last checkpoint and names the file.
- **Rejected:** An error at the overwrite, which would stop any model with a status file that only one checkpoint has
  seen. To repeat a run of days, since that repetition has no protection.
- **Cost:** A correct long run needs a resume with `--ignore-file` if no process has written such a file twice. A short
  one runs twice. The samples take up to 1% of a client job's time, and two listings per checkpoint.
- **Regression,** found by a second tester: an earlier release's job has no samples and no run time, and failed at its
  end. Like the rest of the restart check, this now omits such a job.
- **Open:** A start-up that removes some files of a name pattern, if steps remove others of it or an earlier start-up
  has kept one. An overwrite in a shared directory before a launch's first boundary.
- **Tests:** `test_k15_overwritten_history_file_with_one_record_is_reported`, `tests/compiled/test_ambiguous_files.py`

**Failed attempt:** Without the name patterns, a model that removes its previous file of a series in each step needed a run
from the beginning after a restart, so a long run of it would stop at its end.
