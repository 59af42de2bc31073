# HID-77: changes in cells, in pandas' arrays and of a coordinate's dtype were lost

- **Found by.** An independent tester (a language model).
- **Symptom.** A list in a frame's cell, a `Categorical` and an `Int64` array had step 0's content after a restore, with exit code 0.
- **Cause.** A frame was compared with a copy that shares its cells, the arrays had no holder, and an index's `equals` ignores the dtype.
- **Fix.** The search follows mutable cells and the memory of those arrays, and dtypes are compared.
- **Cost.** One pass over each column of objects after step 0.
- **Test.** "cells of a frame", "arrays of pandas" and "dtype of a coordinate" in `tests/rank/test_step_objects.py`.
- **Second fix.** A bare `xarray.Variable`, a `LoggerAdapter`'s `extra` and the `values` of SciPy's interpolators for scattered points are
  saved too. The same file has their tests. Any other attribute of an object that also has native memory is still not saved (K1), since it
  may describe that memory.
