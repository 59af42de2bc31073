# `GETPID` and `sem_otime` of a System V semaphore were lost in a restore

Found by an independent tester (a language model). Programs wait for a `sem_otime` other than 0 to learn that a set is initialised.

- Cause: The supervisor set all values with `SETALL`.
- Fix: Before the ranks exist, a temporary process with each former pid sets its values, with `semop` if the set had an operation. `sem_otime` is then the time of the restore.
- Test: `test_states_of_one_kind_are_exact[semaphores]`.
