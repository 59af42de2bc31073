# `export` rounded large integers beside a missing value

Found by an independent tester (a language model).

- Cause: They became floats.
- Fix: They become a masked array.
- Test: `test_large_integer_beside_missing_value_is_exact`
