# A Veros extension accepted a lower `runlen`

Found by an independent tester (a language model).

- Cause: Only `step_count` was checked.
- Fix: It is an error.
- Test: `test_extension_refuses_lower_runlen_and_added_output_variable`
