# Input changes that no check saw

Found in the project's own records. Fixed in part.

- **Symptom.** A replacement read a child's pipe from its start again.
- **Cause.** Only regular files counted as open inputs.
- **Fix.** A checkpoint compares the buffers of each pipe from set-up, and stops if steps have read one. Replies of a child that gets requests are exempt, and so are unbuffered pipes and programs with several threads, where a reader may only copy a log.
- **Later fix.** When `job.run` returns, one reduction exchanges the inputs that were modified after set-up, and a rank that read other content stops the job, unless a step of any rank wrote the file (a regression that an independent tester found). An exchange through the store at each checkpoint was rejected, since it grows with the square of the nodes.
- **Tests for existence.** A piece has the last result of each test or failed `open` by the program's own code. A result that differs between two steps stops the job when `job.run` returns, since only a reduction tells whether another rank made the change. A wait within one step is exempt, and so is a stop file: one with such a name, or any file in a run that `until` ends. A limit of two steps before that end failed, since a lagging rank sees the file in a much earlier step.
- **Regression.** At first that stopped the fault tests' own workload, which sleeps until a file appears. A test that only makes a step sleep, print or exit no longer counts. At first that included every `if exists(name): break`; now only one in a loop that sleeps.
- **Regression,** found by an independent tester: a file that a lost step had written belonged to no rank. One that is created between a checkpoint and its restore is now accepted, although the user may have created it.
- **A growing file.** `np.fromfile(path).sum()` makes the same system calls as `np.fromfile(path)[step]`, whose file is promised to be allowed to grow. So the source decides: a file may not grow if the reading function reduces its records or uses the last one.
- **Rejected.** Serving the file's first length would starve a program that needs the appended records. Refusing every file that was read to its end breaks the promise for `loadtxt`.
- **Cost.** Each `os.stat` in a step walks a few frames. A piece has 10 bytes per tested outside path.
- **Still open.** A reduction in another function, a step's listing of an outside directory, a test in native code, and a tested file that appears while the job is stopped or in a run that `until` ends. The result is that of `mpiexec` with the same change at some time.
- **Test.** `tests/rank/test_pipe_inputs.py`, `tests/rank/test_whole_reads.py` and `test_k9_*`. The open cases are in `tests/end_to_end/test_unseen_input_changes.py`.
- **`--ignore-divergence`** also turned off the check of tests for existence (found by a review of the manual). Test: `test_existence_test_is_checked_with_ignore_divergence`.
