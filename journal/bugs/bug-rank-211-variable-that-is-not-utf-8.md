# RANK-211: a variable that is not UTF-8 crashed every agent

Found by an independent tester (a language model).

- Cause: The environment travelled to the supervisor as MessagePack strings.
- Fix: It travels as bytes.
- Test: `test_variables_keep_their_bytes_or_are_named`
