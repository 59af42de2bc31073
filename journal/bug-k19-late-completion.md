# A late multipart completion can restore a removed file (open)

Known from the project's own records.

- **Symptom.** On a mock whose abort does not stop a started completion, a removed file reappears.
- **Cause.** The first write of a file requires that it is absent, which is also the final state.
- **Fix.** None found. A placeholder would give the write an ETag to require, but its own creation has the same race. Waiting needs a bound on the completion's duration. The late writer cannot delete its object, since a successor may have counted it as published.
- **Cost.** An extra file, only on such a service.
- **Test.** `tests/store/test_wrong_stores.py`, expected to fail.
