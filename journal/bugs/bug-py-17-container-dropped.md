# PY-17: one unsavable item dropped its container

- **Found by.** An independent tester (a language model).
- **Symptom.** A sum in a dict was lost because the dict held a `poly1d`.
- **Cause.** Whatever the source analysis did not recognise kept its value from step 0.
- **Fix.** Containers are saved item by item, and closures, partial functions and libraries' plain objects are saved. Any other value is
  restored as a placeholder that stops the job at its first use. To refuse all such values would stop every program that keeps a temporary
  figure in an attribute.
- **Cost.** Where neither the source nor a rehearsal shows the use, the stop comes only after a restore.
- **Test.** `test_sum_in_dict_with_one_unsupported_value` and `test_replacement_that_needs_an_unsaved_value_stops`.
