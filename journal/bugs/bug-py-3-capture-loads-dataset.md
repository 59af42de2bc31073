# PY-3: a checkpoint loaded a lazy xarray object, which changed the result

- **Found by.** An independent tester (a language model).
- **Symptom.** Slices became views after the first capture, so `-=` accumulated in the forcing.
- **Cause.** The converter called `load()` on the program's object.
- **Fix.** It saves xarray's wrappers as they are, and reads the data into a cache of its own. A restore builds a lazy array over that data, whose reads are copies.
- **Cost.** None: the data was in memory and in each piece before.
- **Test.** `test_checkpoint_does_not_change_lazy_dataset_in_state`, `test_capture_and_restore_keep_whether_slices_are_views`.
