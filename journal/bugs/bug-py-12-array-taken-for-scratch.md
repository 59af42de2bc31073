# PY-12, OPS-1: an array that steps read was taken for scratch

- **Found by.** An independent tester (a language model).
- **Symptom.** A running maximum was wrong after a reclaim. An extension could also inherit its source's classification.
- **Cause.** Two replayed steps decided for good that an array is overwritten.
- **Fix.** The classification is deleted. Only `job.discard` omits an array, and only while steps discard it at least every fourth step.
- **Cost.** Work arrays enlarge each checkpoint. A rollback to before their first change relaunches the ranks if they exceed 8 MiB.
- **Test.** `test_running_maximum_is_not_classified_as_scratch` and `test_array_that_each_step_overwrites_is_saved_after_last_step`.
