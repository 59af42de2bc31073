# HID-60: an iterator with a hidden position started again after a restore

- **Found by.** An independent tester (a language model).
- **Symptom.** `enumerate(open(...))` repeated its indexes, and a CSV reader of text, `islice`, `ndindex`, `iter_unpack`, an `mmap`, a TIFF
  stack and a `TarFile` repeated their records, with exit code 0.
- **Cause.** Only iterators of `builtins` and `itertools` were watched, and only by their length hints and referents.
- **Fix.** The C structure of every native object of the standard library is compared with that of step 0, unless the object is immutable,
  callable or a resource. A change stops the job by name. The counters of sequence iterators, `enumerate`, `islice` and `csv.reader` are
  saved, and so are the three readers' positions (`rank/outside/positions.py`).
- **Cost.** A checkpoint with an advanced iterator needs the same minor version of Python.
- **Test.** `tests/rank/test_native_objects.py`.
- **Second fix.** A developer found that `nditer` and `ndenumerate` were missed, and that `csv.reader(line for line in file if ...)` now
  stopped. A generator's position is therefore only its live variables and its stack (`rank/outside/generators.py`).
