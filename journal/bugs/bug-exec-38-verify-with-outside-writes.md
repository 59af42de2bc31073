# EXEC-38: `verify` let a model with restart files change the user's files

- **Found by:** An independent tester (a language model).
- **Symptom:** Both runs appended to a history file outside the working directory, and the verdict was `SAFE`.
- **Cause:** Only Python programs and process images had their outside writes refused.
- **Fix:** Under `verify`, the check of process images applies to every model. Temporary files stay allowed, for MPI.
- **Cost:** A model with an outside log needs `--ignore-file` there.
- **Test:** `test_verify_refuses_an_outside_write_of_a_model_with_restart_files`

gfortran opens an input and a log with the same flags, so its append was only reported. Such an open now gets a copy in
  memory, up to 64 MiB per rank. A larger file is still changed: to copy all forcing data for each rank could exhaust
  the node. `test_verify_prevents_a_fortran_append_to_an_outside_file` shows both.
