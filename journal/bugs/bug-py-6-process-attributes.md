# PY-6, PUB-4: a restore lost the current directory and assigned environment variables

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim, records went to the directory or file of step 0.
- **Cause.** No piece held attributes of the process.
- **Fix.** `rank/process_attributes.py` saves those that differ from their value after step 0.
- **Cost.** A credential that a step assigns to `os.environ` is stored, like one in a variable.
- **Test.** `test_current_directory_changed_by_step`, `test_environment_and_settings_changed_by_step`.
