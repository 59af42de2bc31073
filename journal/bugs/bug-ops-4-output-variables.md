# A Veros extension ignored an added output variable

Found by an independent tester (a language model).

- Cause: The source's list replaced it.
- Fix: It is an error.
- Test: `test_extension_refuses_lower_runlen_and_added_output_variable`
