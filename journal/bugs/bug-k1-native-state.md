# K1: state in native code and libraries was not saved

- **Found by.** The project's own records.
- **Symptom.** A C static, a zarr array and a `MemoryHandler` gave wrong output files.
- **Cause.** Only the state was compared, and nothing saved these.
- **Fix.** The program's own native libraries get recording allocators. A piece holds what differs from step 0 in their data and heap, and a
  restore relocates pointers. The Python objects that an extension module holds are variables.
  gfortran's generator, zarr's arrays and buffered log records are saved too. A package that pip
  built from a directory counts as the program's own. Of another one, a piece holds all changed variables or none, since a cache's key must
  not be restored without its value. Still open, and left to the rehearsal: general packages' globals, and the remainders in
  [wheels](bug-k1-wheels.md) and in [libraries with threads](bug-k1-library-threads.md).
- **Cost.** Slower `malloc` in those libraries, and larger pieces. Pointers are recognised by value, so a number that equals an address is
  relocated too.
- **Test.** `test_sums_in_libraries_survive_a_reclaim_a_kill_and_a_stop`, `test_k1_c_static_that_reaches_only_output` and
  `test_k1_zarr_array_that_steps_append_to`, and `tests/hidden_state/test_installed_packages.py`.
