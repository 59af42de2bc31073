# EXEC-38: `verify` let a model with restart files change the user's files

- **Found by:** An independent tester (a language model).
- **Symptom:** Both runs appended to a history file outside the working directory, and the verdict was `SAFE`.
- **Cause:** Only Python programs and process images had their outside writes refused.
- **Fix:** Under `verify`, the check of process images applies to every model. Temporary files stay allowed, for MPI.
- **Cost:** A model with an outside log needs `--ignore-file` there.
- **Test:** `test_verify_refuses_an_outside_write_of_a_model_with_restart_files`
