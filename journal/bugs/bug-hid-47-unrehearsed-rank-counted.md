# HID-47: `check` counted a group as rehearsed although one rank never was

- **Found by.** A developer, when `test_rehearsal_that_cannot_run_is_reported_and_stops_nothing` failed in 3 of 4 runs.
- **Symptom.** "P3 kept" instead of "not verifiable".
- **Cause.** The checker took the entries with the first entry's step for the first rehearsals of all ranks. In a failed run those steps were 17 and 18.
- **Fix.** The event names its rank.
- **Cost.** One more field in that event.
- **Test.** That test, and `tests/analysis/test_rehearsed_groups.py`.
