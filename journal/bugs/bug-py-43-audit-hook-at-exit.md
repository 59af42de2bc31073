# PY-43: a rank's exit could print a traceback of the runtime

Found by a developer (a language model), in the log of a passing test.

- **Symptom.** "Exception ignored in audit hook", with a `TypeError`. The output and the exit code were right.
- **Cause.** The interpreter sets a module's variables to `None` when it exits, and raises audit events after that.
- **Fix.** The hook then has no handlers. It costs nothing.
- **Test.** `test_children_are_terminated_and_the_rank_is_not`.
