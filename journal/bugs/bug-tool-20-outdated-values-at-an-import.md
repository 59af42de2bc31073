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
- **Two more regressions:** The fix reset a cached array that steps change, and drew a child's random number again. The import now stops
  at such an array, which is hashed at the end of the step that computed it, and at each checkpoint. The random number is still open.
  A rollback to the imported checkpoint also kept what the lost steps had written into a child's result; it is now reset.
- **Hand-written caches** kept the source's value. A checkpoint now has a digest of each constant that the filling block reads, and an
  import stops if one differs. Emptying the cache instead was rejected: the same block can keep a first value on purpose.
- **A late module's copy of the state** got the checkpoint's values, since the import took the replay's unchanged items for the new
  program's constants. It no longer does if the module names the state or one of its objects.
- **A third tester** showed that the second fix no longer hashed a dict without a literal key, as in `**parameters`, and kept the values of
  another scenario's file with the same name. Such a dict is hashed again, and the two files are compared; without the source's file, the
  loaded values are. The digest also follows slots, partials, `configparser`, Numba functions and the file names of datasets.
- **A fourth tester** showed that a plain extension was refused if the run length had the same identifier as a cache's input. An import now
  resolves the stored expression through the program's objects, and stops only for a variable that flows into it. A cached masked array or
  `DataArray` was still reset, and is now hashed like an array.
- **Failed attempt:** To refuse a child's result that differs although its expressions, values and named files are equal. That stopped pools
  whose results are unordered or have timings, and children that read a changed file under a computed name. A rank cannot see what its
  child reads, so nothing tells these from a random number. The check is removed, and an import takes the new result,
  also an array of another shape, which it used to report as missing.
- **Still open:** A cache that wraps a partial, which is not saved as a function's cache, or whose dataset differs only in its directory. A cached function that is kept, or takes its constant from `sys.argv` or a computed key; a hand-written cache in another
  form, or whose input is an array, a directory or edited code, or is read under a condition; a constant in a large array or a library's object that steps change.
  A cached array is reset if only the step that computed it has changed it, or its cache has over 256 entries. So are other objects of libraries,
  such as a pandas table, and a masked array whose mask alone has changed. A child's random number is drawn again.
- **Rejected:** A file that changes under the same name behind a cache needs the file's content in the digest. Its modification time
  changes with a copy, and would make an unchanged program draw a cached random field again.
- **Cost:** Each checkpoint hashes up to 4,096 values per cached function, and its arrays. An import can stop for a constant that does not
  affect the cached value, such as a count of workers.
- **Tests:** `tests/stored/test_changed_constants.py`, of which seven are expected to fail, and
  `test_rollback_to_an_import_resets_the_result_of_a_child`
