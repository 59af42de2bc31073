# PY-10 and K7: the check for missed files stopped at fixed counts

Found by an independent tester (a language model). Native appends are K7, from the project's own records.

- **Symptom.** After 16 harmless lookups a missed file of another rank was not reported. Equal lines that child processes appended on two ranks appeared once.
- **Cause.** Patterns, misses, removed files and native misses each had a cap, past which they were dropped. Only Python's appends were seen.
- **Fix.** All are kept, and the final check compares all through an index. Only the early check is bounded. The file monitor reports appends.
- **Cost.** A piece has each distinct miss, and about 3 bytes per removed file.
- **K7.** A listing on several ranks is reported if the program counts or reads files that pass its filters with other ranks' numbers too. It is followed into the functions of its module, through `return` along the running frames, and through path joins, and `os.scandir` counts. The filter also reports access(2), which gfortran's `INQUIRE` uses; each such call now waits for the monitor.
- **Regression,** found by an independent tester: SIGCHLD interrupted a shell's wait, so `[ -r FILE ]` was false for an existing file. Only the rank's own process is filtered now.
- **Still open (K7).** A native stat(2) cannot be told from the checkpoint's own in a filter, and `verify` filters only writes. Filtering all of the rank's own was tried: it found the miss, but stopped a correct program for `Path.resolve` of a file that rank 0 writes, and an `lstat` took 37 to 68 µs instead of 2. A listing that is stored in an object or passed to another module is not followed: judging by the files that the ranks then read would stop every rank that prunes or rereads its own.
- **Test.** `tests/end_to_end/test_missed_files.py`.
