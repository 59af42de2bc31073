# RANK-105: a computing job was stopped as deadlocked while an MPI-IO file was open

- **Found by:** An independent tester (a language model).
- **Symptom:** "deadlock", while one thread of a rank computed and another waited in `MPI_Recv`.
- **Cause:** The supervisor allowed for one active thread, and another if the rank had a window. Only rank 0 of a file has the thread that serves windows, so the program's thread was taken for it.
- **Fix:** The engine records the id of each thread that sleeps in a wait, and of the one that serves windows. The client is unchanged, so older images get this too.
  Every other thread must be asleep in two checks, with the same number of context switches.
- **Cost:** One `gettid` in each wait that sleeps.
- **Tests:** `test_only_the_real_deadlock_is_diagnosed[thread beside an open file]`
