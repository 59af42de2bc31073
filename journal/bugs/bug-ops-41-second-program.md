# OPS-41: `--exec ./model : -n 1 ./server` ran `model` on all ranks

- **Found by:** An independent tester (a language model).
- **Cause:** Everything after the program is its arguments.
- **Fix:** A lone `:` before a further argument is refused, for scripts too. `mpiexec` could not have passed it to a program either.
- **Tests:** `tests/cli/test_second_program.py`
