# HID-42: changes of objects from set-up that no holder saw

- **Found by.** An independent tester (a language model).
- **Symptom.** With exit code 0, a restore lost the drawing on a Pillow image, an assigned `__class__`, pandas' `attrs` and names, netCDF4's
  `set_auto_mask`, a log handler's level and formatter, and a `StreamHandler` that a step had added. A `types.MethodType` stopped the job.
- **Cause.** No holder read them. `DataFrame.equals` ignores names and `attrs`. In the state, an instance of another class was created anew,
  so outside references kept the old one.
- **Fix.** They are saved. Still open, as K1 and HID-40: loguru's settings and a registration in a general package. No fix was tried
  for these. `xarray.DataTree` (HID-41), `SpooledTemporaryFile` (OUT-4), and `SimpleQueue`, compressors and SQLite's cursors (HID-40) were handled later.
- **Cost.** A checkpoint compares the pixels of each image from set-up. A class that a step both defines and assigns stops the job.
- **Test.** `tests/rank/test_library_contents.py`.
