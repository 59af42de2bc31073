# EXEC-60 and HID-91: two wrong results that only warned, or not even that

- **Found by:** An independent tester (a language model).
- **EXEC-60:** A trial restart that ended at another step only printed a warning. A trial that starts and does not finish now stops the
  job. A trial or a rehearsal that cannot start (outside writes, a child process, too little memory) still only warns: the manual
  documents those programs as working, and a rehearsal cannot tell a crash of its copy from a step that starts a process.
- **HID-91:** petsc4py initialises its own MPI library, in which each rank is alone. The job now asks every loaded library for
  `PMPI_Initialized`, after step 0, after the last step and at the exit. A library that is only loaded is harmless and accepted.
- **Tests:** `test_trial_that_ends_at_another_step_stops_the_job`, `tests/hidden_state/test_native_mpi.py`
