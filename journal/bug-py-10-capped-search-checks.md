# The check for missed files stopped at fixed counts

Found by an independent tester (a language model). Native appends are K7, from the project's own records.

- **Symptom.** After 16 harmless lookups a missed file of another rank was not reported. Equal lines that child processes appended on two ranks appeared once.
- **Cause.** Patterns, misses, removed files and native misses each had a cap, past which they were dropped. Only Python's appends were seen.
- **Fix.** All are kept, and the final check compares all through an index. Only the early check is bounded. The file monitor reports appends.
- **Cost.** A piece has each distinct miss, and about 3 bytes per removed file.
- **Still open (K7).** A native `stat` cannot be told from the checkpoint's own in a filter. A listing on several ranks is reported if its function counts or reads files that pass its filter with other ranks' numbers too. One that is passed on is not followed: judging by the files that they then read would stop every rank that prunes or rereads its own.
- **Test.** `tests/end_to_end/test_missed_files.py`.
