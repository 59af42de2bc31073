# FILE-106, OPS-103, FILE-204, OPS-215: a finished job presented its output for other inputs

- **Found by:** An independent tester (a language model).
- **Symptom:** Exit code 0 after a link got another target, an empty file got bytes or a file in `~` was edited
  (FILE-106), after an edit that followed `clean --final-state` (OPS-103), with another pipe (FILE-204), and for any
  change or an incomplete backup under `tideover agent` (OPS-215).
- **Cause:** Only regular files with a span record in a shared directory were compared, and only by `run`.
- **Fix:** `check_finished_job` serves `run` and `agent`. The final tables show which links and empty files a rank has
  looked up. A private file has changed if it equals no group's version, and a link that has replaced a file is followed.
  `clean --final-state` first saves the digests in `used-inputs/`. If the job's pipe had bytes, the command reads its own to the end.
- **Limit:** If the job had no piped bytes, a pipe that stays silent for 1 s counts as empty, since an inherited one never ends.
  Removed and new files are no change: the user may have deleted inputs, or copied the output back.
- **Cost:** An agent that starts after the finish reads the output once, as `run` does.
- **Tests:** `tests/end_to_end/test_finished_job_inputs.py`
