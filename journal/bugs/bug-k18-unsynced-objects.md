# A directory store showed objects before they were synced

Known from the project's own records.

- **Symptom.** By reading: a node could act on a record or an index that a power loss then removed.
- **Cause.** A name is visible before its directory is synced.
- **Fix.** A reader syncs the directories of a new tail, of the indexes that it finds and of the final files that it skips. No power loss was tested.
- **Cost.** A few directory syncs per reader and record.
- **Test.** `tests/store/test_directory.py`.
