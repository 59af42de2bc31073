# NODE-11: a process that exited during a checkpoint failed the rank

- **Found by.** The demo in CI, with the lowest declared versions on a loaded machine.
- **Symptom.** `FileNotFoundError: '/proc/453/cwd'` after the last step.
- **Cause.** An exiting process loses its directory before it is a zombie. Before 7.1, psutil passes that error on.
- **Fix.** Both readers of a process's directory take the error for an exit. A higher minimum version would refuse the resume of a program that imports psutil.
- **Cost.** None.
- **Test.** `test_exiting_child_without_a_directory_is_no_writer`.
