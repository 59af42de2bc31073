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
- **Third fix.** After a restore, a trace function evaluates the block's condition with the checkpoint's key too. If only the restore makes
  the block run, its log records are dropped, and a change of the state's arrays stops the job. That costs two hashes of the state, and
  slower calls until the block has run. Tests: `test_repeated_call_that_changes_state_is_refused`, `test_repeated_block_logs_no_line`.
- **Still open.** A block is not observed if its condition calls a function, which must not run twice; if it has an `else` or a `return`,
  since it may then do the other branch's work; if the program resets the cache itself; or if no step reaches it within 60 s. Nor is a
  `cached_property` or a dict of results. Test: `test_repeated_call_in_block_with_alternative_is_refused`.
- **Cost of the third fix.** Testers found correct programs that it stops: the block fills a work array of the state, or the program resets
  the cache through `setattr`. That stays, since a wrong result is worse.
- **Failed attempt.** To undo the block's changes from a copy. A lazy getter in the block had also cleared its flag, so the step read
  outdated values, with exit code 0.
