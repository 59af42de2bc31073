# PY-18: a lambda as the step function turned a check off

- **Found by.** An independent tester (a language model).
- **Symptom.** An unsavable value went unreported, and the output was wrong.
- **Cause.** The step function was looked up by its name.
- **Fix.** It is found by its code object, through partial functions, methods and decorators.
- **Cost.** None.
- **Test.** `test_unsavable_value_is_reported_if_step_function_is_lambda`.
