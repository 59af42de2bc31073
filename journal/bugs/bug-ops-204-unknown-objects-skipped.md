# OPS-203, OPS-204, OPS-206, OPS-207, OPS-208: changes of objects that the walk did not know were skipped

Found by an independent tester (a language model): a started receive, the position of an in-memory reader, a mapping in `/dev/shm`, the records of an open gzip file and a table's dates were lost with exit code 0.

- Cause: An object without known content counted as constant.
- Fix: The C structure of a mutable native object is compared byte for byte. A stream is exempt only if it ends in a descriptor that the import continues. Writable mappings outside the
  job's files, ctypes objects, pandas' axes and arrays, and whether a request is pending are compared too. Each difference is refused by name.
- Memory that such a structure only points to remains native state. numba's typed lists and dictionaries are compared by their numbers, strings and arrays, which costs a compilation at `job.run`, and a pass over them at each checkpoint.
- Tests: `test_change_is_named`, `tests/archive/test_shared_state.py`
