# HID-43: a restore repeated the other work of a cache's block

- **Found by.** An independent tester (a language model).
- **Symptom.** After `if month != loaded: forcing = np.load(...)` the same block truncated the month's file, seeded a generator, cleared a
  list or logged a line. A restored rank did that again, and lost records or computed another state, with exit code 0. So did a
  `functools.cache` function without a result.
- **Cause.** An `NpzFile` or a `memmap` could not be saved, so the block ran again. It counted as repeatable unless a call's name was on a
  list.
- **Fix.** Those readers and SciPy's `netcdf_file` are saved by their paths. A method call whose result is dropped now makes a block
  unrepeatable, unless its receiver is a library, a library's object or a value of the block. So do communication, a global generator and an
  open for writing. This still reads the source: a library's function with an unknown effect is repeated, and so is a line in a log with
  timestamps.
- **Cost.** A block that fills an unsavable cache and has such an effect stops the job.
- **Test.** `tests/rank/test_cache_effects.py`.
- **Second fix.** A second tester found two false stops: a call on a progress bar that is `None` on other ranks, and a line in a log outside
  the output directory. Both blocks are repeated again, so such a log can have the line twice.
