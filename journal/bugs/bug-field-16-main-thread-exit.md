# FIELD-16 and RANK-112: `pthread_exit` in `main` hung the job

- **Found by:** An independent tester (a language model).
- **Symptom:** A later MPI call of another thread got no answer, and no checkpoint could be taken (FIELD-16). After MPI-IO or a window, the process never exited (RANK-112).
- **Cause:** The kernel shows neither memory nor descriptors under the id of a zombie leader. The progress thread never ended.
- **Fix:** The tracer defers the main thread's exit(2) until it is the last thread. It wakes a joining thread, blocks all signals, and substitutes a futex wait, which the diagnosis of deadlocks knows as idle. Each stop restarts the exit, so the image needs no new field.
  The supervisor also reaches memory through another thread's id. `MPI_Finalize` joins the progress thread.
- **Rejected:** Images of processes without a leader. Every reader of `/proc` would need a live thread, and `pidfd_getfd` accepts one only from Linux 6.9 on.
- **Limits:** `/proc` shows the thread as sleeping (RANK-703, `test_exited_main_thread_is_a_zombie`). One that holds a robust mutex exits at once, since only the kernel hands that on, and checkpoints then wait as before.
- **Cost:** One stop for the exit of each thread. `MPI_Finalize` takes up to 50 ms longer after MPI-IO or a window.
  Measured alternately with two ranks on three cores of a busy machine, so the runs vary widely:

  | | This fix | bba3f8ca | `mpiexec` |
  |---|---|---|---|
  | `pthread_create` and `pthread_join`, median of 3,000, in µs | 196, 223, 256, 262, 444, 456 | 118, 141, 174, 199, 203, 203 | 20, 56, 61 |
  | `MPI_Finalize` about 0.1 s after `MPI_File_close`, in ms | 16, 16, 17 | 5, 5, 6 | 7, 7, 13 |
  | `MPI_Finalize` without MPI-IO, in ms | 0.5, 3.5, 3.7 | 1.0, 1.8, 5.3 | |

  So a thread costs about 70 µs more than in bba3f8ca. The stop's own share is within the noise: without only that rule of the filter, the medians were 161, 308 and 315 µs.
- **Tests:** `tests/end_to_end/test_main_thread_exit.py`, `tests/data_plane/test_ordinary_programs.py`
