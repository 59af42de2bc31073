# OUT-7: a pool's worker returned into the rank's step loop

- **Found by.** An independent tester (a language model).
- **Symptom.** With a handler of SIGTERM that calls `sys.exit`, and `with multiprocessing.Pool()` in steps, the job failed at a random step: "the program called sys.exit(1)".
- **Cause.** `os._exit` was a Python function, for the check of messages at a rank's exit. The pool's SIGTERM ran the handler at its entry, so the worker did not exit.
- **Fix.** A forked child gets the built-in function back.
- **Cost.** None.
- **Test.** `test_forked_child_has_the_built_in_exit`.
