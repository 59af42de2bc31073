# CORE-209: a joining agent with data on its standard input failed the running job

Found by an independent tester (a language model), with `ssh` inside a `while read` loop.

- Cause: The difference was reported as the program's error.
- Fix: It is an error of that node's configuration, which ends only that node.
- Test: `test_spare_with_another_input_is_refused_and_the_job_goes_on`
