# HID-44: a restore separated arrays that numba's or xarray's objects share

- **Found by.** An independent tester (a language model).
- **Symptom.** An array in a typed list stopped changing after a restore, two fields of a `jitclass` got one value, and a dataset no longer
  followed its data array. The exit code was 0.
- **Cause.** The containers were restored from copies, the fields were written into an array that both had in step 0, and each xarray object
  got new variables.
- **Fix.** The content refers to NumPy's arrays and to xarray's variables, which have holders of their own. Only numba's own arrays are
  copied, once each.
- **Cost.** One holder for each such array or variable.
- **Test.** Their cases in `tests/rank/test_library_contents.py`.
- **Second fix.** A column that a step took from a frame with `copy=False` became a copy. It is now a view again, and shares pandas' record
  of references with the frame from set-up. Test: `tests/rank/test_unsaved_objects.py`.
- **Regression.** An independent tester found that a field which selects a row of another was restored into the row of step 0, which corrupted
  the table. The largest arrays are now filled first, and a field gets a new array if a write would change one of them. Test: "field of a
  jitclass that selects a row of another". HID-61 has since replaced the copies by views.
