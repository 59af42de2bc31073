# PY-11: `until` ran twice at a restored step

- **Found by.** An independent tester (a language model).
- **Symptom.** A condition that compares with its previous call saw no change, and the job finished at the checkpoint.
- **Cause.** The step loop evaluated it again after each load.
- **Fix.** It runs once, as the end of the step, in shadows and replicas too. The piece holds its answer. `--restart-from` evaluates the new program's condition, and stops if that is true where the source's was false.
- **Cost.** A stopped job cannot be imported with an end at or before its checkpoint.
- **Test.** `test_until_is_not_evaluated_twice_at_resumed_step`.
