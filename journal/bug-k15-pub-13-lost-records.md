# K15 and PUB-13: a restart lost records without an error

- **Found by:** K15: the project's own records. PUB-13: an independent tester (a language model).
- **Symptom:** With the client or markers, records in a model's own buffer or in a writer thread, and a history file
  that start-up removes, were lost with exit code 0.
- **Cause:** Any open file of a model with `libgfortran` counted as flushed, threads and `--flushed-files` were trusted,
  and a missing history file was skipped.
- **Fix:** Only descriptors with libgfortran's `O_CLOEXEC` count as its units. A removed history file is an error once the model writes it again; an error at the removal stopped models that had finished with the file. The restart check shows the loss in a thread or a falsely declared file. One form is
  open: a closed file with one record, which the restarted model overwrites and never appends to.
- **Failed attempts:** The open form makes the same system calls as a correct model that writes one file twice, so an
  error would stop that model too.
- **Cost:** A marker model with `libgfortran` needs `--flushed-files` for a file that it keeps open through `open(2)`.
- **Tests:** `test_k15_*` in `tests/compiled/test_inexact_restarts.py`,
  `test_history_file_removed_by_restarted_model_is_reported`
