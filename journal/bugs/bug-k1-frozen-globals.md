# K1: numba compiled other values after a restore

- **Found by.** An independent tester (a language model).
- **Symptom.** A jitted function that was first called after step 0 gave other results after a reclaim, with exit code 0.
- **Cause.** numba copies globals into the code. A replacement compiled the function at a later step, and never repeated a `recompile()`.
- **Fix.** A checkpoint holds, for each signature, the frozen values that differed from step 0's. A restored process compiles with these.
- **Still open.** The globals of a function from `overload`, of a `jitclass` method, and of an installed package's function.
- **Cost.** The rank keeps a copy of each array of up to 1 MB that a jitted function names.
- **Test.** `test_globals_that_numba_has_compiled_survive_fault` and `test_global_of_other_compiled_function_survives_reclaim`.
- **Second fix.** The globals of a function from `register_jitable` count as its caller's. numba compiles it once for all callers, so two
  callers that first run in different steps can still differ. Test: `test_registered_function_with_two_callers_survives_reclaim`.
