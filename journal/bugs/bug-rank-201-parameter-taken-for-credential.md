# RANK-201: `LOW_PASS=1000` reached the ranks as a placeholder, without a message

Found by an independent tester (a language model): `atoi` gave 0.

- Cause: A number of over three digits after `_PASS`, and any value after `_PWD`, counted as a credential.
- Fix: Every number and every absolute path passes. Other values of names that end with `_KEY`, `_PASS` or `_PWD` cannot be told from secrets, so the start names them.
- Cost: A password of only digits in a `_PASS` variable reaches the images.
- Tests: `test_variables_keep_their_bytes_or_are_named`, `test_parameters_stay`
