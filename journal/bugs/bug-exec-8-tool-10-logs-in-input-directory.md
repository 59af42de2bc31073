# EXEC-8 and TOOL-10: `--input .` failed at the first reclaim

- **Found by:** An independent tester (a language model).
- **Symptom:** The next node refused the job as a different program, because `run.log` had grown or a rank had written
  `__pycache__`.
- **Cause:** Every node listed and hashed the whole directory again.
- **Fix:** The files behind the command's output streams, also through `tee`, and the directories that running a job
  creates are no inputs. A compiled model gets only the files of the job's first start, so later files cannot affect it
  and are not compared. A Python program reads the directory itself, so an added file is still refused unless it is
  named like a log or by `--ignore-file`.
- **Failed attempts:** Taking the output streams of all processes of the session for logs would also leave out an input
  that another command is writing.
- **Cost:** A file that is added to a compiled job's `--input` directory no longer makes a resume fail, and the model
  does not get it.
- **Tests:** `test_launcher_log_in_the_input_directory_survives_reclaim`,
  `test_logs_and_later_files_of_the_run_directory_are_no_inputs`, `tests/cli/test_input_directory.py`
