# EXEC-4 and EXEC-5: a missed input was not reported

- **Found by:** An independent tester (a language model).
- **Symptom:** Under images a model ran with its defaults, with exit code 0, after Fortran's `OPEN` had created a missed
  namelist, or after a directory, a wildcard or a rename had found nothing.
- **Cause:** Only a regular file that was still absent at the end of the step counted as missed.
- **Fix:** Any missed name or ancestor is compared with the launch directory, and so is each listing. The file monitor
  notes a read of a missing file when it happens, and the client reports a read of a file that `OPEN` has just created.
- **Failed attempts:** To count every open with `O_CREAT`, or every `stat` before a creation, would stop each Fortran
  model beside the output of an earlier run.
  The first fix also counted NetCDF's read of a file that it has truncated, Fortran's `STATUS='OLD'` before a deletion, and
  Python's search for modules. A second tester showed that each stopped a correct model. A third found that the listings
  of `ls` and `find` were then missed. `find -name` counts again; to count `ls` stopped correct models.
  A read with `STATUS='OLD'` that precedes the creation of the
  file makes the same calls as that deletion, and stays unreported.
- **Cost:** A model that lists its directory is stopped if the launch directory has files that are no inputs.
- **Tests:** `test_missed_namelist_with_default_open_status_is_read_or_reported`,
  `test_missed_directory_is_listed_or_reported`, `test_missed_file_of_the_launch_directory_is_reported`,
  `test_output_of_an_earlier_run_is_no_missed_input`

## A test for a file, followed by its creation

- **Fix:** `INQUIRE` calls `access` and `OPEN` does not, so that call counts. A `stat` counts unless the open has the
  flags of libgfortran or NetCDF. Only the model and a shell count, since `cp` and `gzip` test their targets too.
  A shell's test counts whichever process creates the file; an independent reviewer (a language model) showed wrong files without that.
- **Rejected:** To copy the file on demand. The result would depend on which node ran the step.
- **Cost:** A model that tests for old output only to delete it is stopped if the launch directory has that file.
- **Tests:** `test_missed_file_that_is_tested_for_and_then_created_is_reported`,
  `test_missed_file_of_fortran_inquire_is_reported`

## A test for old output

- **Symptom:** That cost stopped ordinary models that `6543837` ran.
- **Failed attempt:** The test found a sparse placeholder, so the model took the branch that it takes under `mpiexec`, and the job
  stopped only if the model read or kept it. Independent testers (language models) showed three wrong results with exit code 0 for
  forgotten inputs, the third after the first two were repaired. It was undone.
- **Rejected:** To undo the check. A model that reads a file if it exists and otherwise generates it would again be wrong.
- **Open:** The stop.
- **Test:** `test_model_may_test_for_old_output_and_replace_it` (expected to fail)
