# EXEC-9: another program's write counted as the model's

- **Found by:** An independent tester (a language model).
- **Symptom:** A job was stopped after its forcing file was staged or extended.
- **Cause:** Fortran opens inputs for writing too, and the writer was inferred from the modification time.
- **Fix:** libgfortran gets a read-only descriptor for an outside file. Its first write opens the file again, which the file monitor refuses. For other opens only a change after the open counts.
- **Rejected:** A read-only descriptor for every caller. The writes of a C stream cannot be interposed, so one would fail unreported.
- **Cost:** A few system calls for each `OPEN` of an existing file.
- **Test:** `tests/compiled/test_ordinary_models.py`, `test_forcing_file_staged_during_the_job_is_no_outside_write`; `tests/compiled/test_image_resources.py`, `test_append_to_an_input_of_a_fortran_unit_is_no_outside_write`
