# HID-74: an xarray object with a `cftime` axis stopped the job

- **Found by.** An independent tester (a language model).
- **Symptom.** A list of such snapshots outside the state was refused at the next checkpoint. `6543837` ran it.
- **Cause.** xarray's objects are split into their attributes, which for a `CFTimeIndex` include pandas' native ones.
- **Fix.** That class uses its converter again.
- **Cost.** None.
- **Test.** "axis of cftime" in `tests/rank/test_step_objects.py`.
