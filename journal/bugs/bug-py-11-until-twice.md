# PY-11: `until` ran twice at a restored step

- **Found by.** An independent tester (a language model).
- **Symptom.** A condition that compares with its previous call saw no change, and the job finished at the checkpoint.
- **Cause.** The step loop evaluated it again after each load.
- **Fix.** It runs once, as the end of the step, in shadows and replicas too. The piece holds its answer. `--restart-from` must evaluate the new program's condition. At first that call's effects stayed (an entry twice in a list or a log), and a comparison with the previous call ended the new job at once, both with exit code 0. Now the piece is restored again after the call. If the code that ran has side effects, a true answer does not count: the source's false one stands, and after a true one the job stops. Printing and logging do not count: a tester found that they stopped an import with no further step.
- **Cost.** An import with `until` restores twice. A stopped job cannot be imported with an end at or before its checkpoint; if `until` has side effects it runs one more step. A job that a comparison with the previous call has ended is extended from an earlier checkpoint.
- **Test.** `test_until_is_not_evaluated_twice_at_resumed_step`, `tests/stored/test_extension_end.py`.
