# MPI-11: a rehearsal's log had no bound

- **Found by.** An independent tester (a language model).
- **Symptom.** 60 transposes per step took 568 MiB instead of 68.
- **Cause.** The limit was tested only between steps, and the log was held twice.
- **Fix.** The log goes straight to the shared file and ends at 64 MiB or 8 times the rank's arrays. The complete steps are replayed.
- **Cost.** A rank that receives more than that in one step has no rehearsal, and says so.
- **Test.** `test_rehearsal_memory_is_bounded_by_state_size`.
