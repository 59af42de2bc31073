# TOOL-20: `--restart-from` kept values that the source had derived from its constants (open in part)

- **Found by:** An independent tester (a language model). `6543837`, which saved none of these values, gave the right results.
- **Symptom:** An extension with another constant or forcing file exited with 0, but used the source's `functools.cache` entries, lazily read
  xarray variables, variables of a module that a step imports, and numbers from a child process of set-up. An import of step 0 ran that
  step twice on the variables outside the state.
- **Cause:** An import restored them as a resume does. So did a process that rolled back to the imported checkpoint, for every constant.
- **Fix:** A cached function and a late import have a digest of the code and values that they reach by name, and are computed again only
  if it differs. A lazy dataset with another path is the new program's, and so is a child's result. An import of step 0 is refused.
- **Failed attempt:** To compute every late import again changed the result of an unchanged program whose module reads the state.
- **Regression:** A second tester showed that the fix reset cached generators and accumulators, and a changed dataset whose file had moved.
  Only file names are compared now, and a cache is kept if it reaches the state or returns a container, a generator or an instance.
- **Still open:** Such a kept cache, or one that takes its constant from `sys.argv` or a computed key, has the source's values. Conversely,
  a cached array that steps change is reset if its function names a value that differs, and a child's random number is drawn again.
  Also open: a file that changes under the same name behind a cache; a hand-written cache or `cached_property`; a constant
  in a large array or a library's object that steps change. Nothing tells the last two from other state, and no fix was tried for these three.
  A late module's copy of an array of the state gets the checkpoint's values, as before this fix. Its cause was not traced, for lack of time.
- **Why the fix stays:** It introduced the reset array and the redrawn number. The old bug was worse: an extension with the next forcing
  file or another constant is the ordinary use of the option, while these need an accumulator in a cache or a seed from a child process.
- **Cost:** Each checkpoint hashes up to 4,096 values per cached function. Where a digest or path differs, the steps' changes to the
  cached value are lost.
- **Tests:** `tests/stored/test_changed_constants.py`, of which seven are expected to fail
