# HID-75: a frozen distribution got a copy of NumPy's global generator

- **Found by.** An independent tester (a language model).
- **Symptom.** After a restore, `rvs` and `np.random.rand` repeated the same numbers, with exit code 0. A univariate distribution stopped
  the job instead.
- **Cause.** Only an object that set-up reaches was saved as a reference. The univariate ones have generated methods.
- **Fix.** The two global generators are saved by name, and SciPy's distributions through their `__getstate__`.
- **Cost.** None.
- **Test.** `test_frozen_distributions_keep_global_generator`.
