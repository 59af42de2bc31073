# HID-20: a warning was logged again after a restore

- **Found by.** A developer (a language model), with a sample of ordinary programs.
- **Symptom.** A program that logs Python's warnings to an output file had more lines than under `mpiexec`.
- **Cause.** No piece held the registries of shown warnings, and each rehearsal voided them through `catch_warnings`.
- **Fix.** A piece holds the registries that differ from step 0's, and a rehearsal leaves the filters' version alone.
- **Cost.** A pass over the imported modules in each capture.
- **Test.** `test_logged_warning_is_not_repeated_after_reclaim`.
