# `logs` omitted a line after a failure and a resume

Found by an independent tester (a language model).

- Cause: Repeats were found by index alone.
- Fix: The failed step's text is compared too.
- Test: `test_logs_has_lines_of_step_that_failed_before_resume`
