# FIELD-16 and RANK-112: `pthread_exit` in `main` hung the job

- **Found by:** An independent tester (a language model).
- **Symptom:** A later MPI call of another thread got no answer, and no checkpoint could be taken (FIELD-16). After MPI-IO or a window, the process never exited (RANK-112).
- **Cause:** The kernel shows neither memory nor descriptors under the id of a zombie leader. The progress thread never ended.
- **Fix:** The tracer defers the main thread's exit(2) until it is the last thread. It wakes a joining thread, blocks all signals, and substitutes a futex wait, which the diagnosis of deadlocks knows as idle. Each stop restarts the exit, so the image needs no new field.
  The supervisor also reaches memory through another thread's id. `MPI_Finalize` joins the progress thread.
- **Rejected:** Images of processes without a leader. Every reader of `/proc` would need a live thread, and `pidfd_getfd` accepts one only from Linux 6.9 on.
- **Limits:** `/proc` shows the thread as sleeping. One that holds a robust mutex exits at once, since only the kernel hands that on, and checkpoints then wait as before.
- **Cost:** One stop for the exit of each thread. `MPI_Finalize` takes up to 50 ms longer after MPI-IO or a window.
- **Tests:** `tests/end_to_end/test_main_thread_exit.py`, `tests/data_plane/test_ordinary_programs.py`
