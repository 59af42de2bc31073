# EXEC-39: the restart check stopped models whose files differed only in their encoding

- **Found by:** An independent tester (a language model), in a check of the fix for K14.
- **Symptom:** "The model's restart is not exact", with no fault, for a restart file that is a pickle, and for a NetCDF-4
  file that the model flushes at each checkpoint.
- **Cause:** A pickle's bytes depend on which objects are identical. HDF5's layout depends on the steps of the flushes,
  and the trial made no checkpoint before its last step.
- **Fix:** Pickles are compared by a digest of their values. The trial writes its restart files at the
  same steps as the job's process.
- **Failed attempts:** To expand the references took 1.9 GB for a pickle of 1 MB, and failed on cycles.
- **Rejected:** Not comparing the client's restart files. In an interval without output, only they show omitted state. So
  one with a restart counter still needs `--ignore-file`.
- **Open:** Such an HDF5 file's bytes still depend on the checkpoints, since the model chooses when to flush it.
- **Cost:** The trial repeats the interval's restart writes.
- **Tests:** `test_restart_file_that_is_a_pickle_is_compared_by_value`, `test_model_may_write_output_at_each_checkpoint`

The counter cannot be accepted. A running sum that a model writes to its restart file and does not read back gives the
  same two files, and that restart is inexact.

## Attempts at identical bytes

Both were tried with h5py alone, on a file with two growing datasets.

- **A flush in a forked process** kept the bytes of an uninterrupted run. But a process that reopens the file, as each
  restart does, again gave bytes that depend on the step.
- **A copy of all objects into a new file** gave the same bytes for every schedule, but not those of an uninterrupted run's file.
  It would change the files that are exact today.

Only the library's memory has the state that decides the layout, so only process images can keep it.
