# A forked worker did not run the program's handler of SIGTERM

Found by an independent tester (a language model).

- **Symptom.** With its own handler, a program hung in `worker.terminate(); worker.join()`, or at the end of `with Pool()`.
- **Cause.** Handlers get `SA_RESTART` for the file monitor, and a thread interrupts other blocking calls. A fork inherits the flag without the thread.
- **Fix.** A fork clears the flag for SIGTERM and SIGINT.
- **Cost.** Either signal can fail a native open in that worker with `EINTR`. Inherited handlers of other signals still wait for the blocking call.
- **Test.** `test_forked_worker_runs_the_inherited_handler_of_sigterm`.
