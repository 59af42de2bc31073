# OPS-25: SIGTERM to all processes of a node ran the program's handler in a rehearsal's replica

- **Found by:** An independent tester (a language model).
- **Symptom:** The handler's emergency file or log line was in the output, with exit code 0. A signal during the replica's fork rolled back a program that has no child.
- **Cause:** The replica inherits the handler, and is isolated only when its replay starts. The rank counted the fork's intermediate process as the program's child.
- **Fix:** A replica has SIGTERM blocked from its fork on. During that fork, the rank uses what it knew about its children before.
- **Cost:** None. A replica could not send itself a signal before either.
- **Tests:** `test_own_handler_does_not_run_in_a_replica`, `test_signal_during_the_fork_of_a_replica_does_not_roll_back`
