# EXEC-47: a rewritten step counter counted as a history file

- **Found by:** An intermittent failure in the project's CI.
- **Symptom:** A resume stopped a correct model with "the restarted model overwrote 'progress.0'".
- **Cause:** Two checkpoints saw "1" and "104", which looks like an append.
- **Fix:** Further digits of a file's last number show nothing about how the file is written.
- **Cost:** The loss of a short history of digits without separators is found only at the job's end.
- **Test:** `test_restart_that_loses_no_record_is_accepted`
