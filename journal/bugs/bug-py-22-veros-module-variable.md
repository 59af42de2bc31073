# PY-22: Veros was stopped for reading a masked array

- **Found by.** An independent tester (a language model).
- **Symptom.** `OBSERVED.filled()` counted as "a step changed" a module variable.
- **Cause.** The adapter refused every changed class attribute and module variable, although `rank/outside` saves them.
- **Fix.** That check is deleted.
- **Cost.** None.
- **Test.** `test_veros_reads_constant_masked_array`, `test_veros_resumes_with_changed_class_attribute_and_module_variable`.
