# Set-up's `mkdir` failed in every later process

Found in the project's own records.

- **Symptom.** A program that named a directory with `random` or `os.urandom`, or omitted `exist_ok`, failed at its first replacement or resume.
- **Cause.** Set-up runs again with the same random numbers, and finds its directory.
- **Fix.** In a repeated set-up `os.mkdir` accepts an existing directory if no code on the stack handles the error. The first set-up ended normally, so that call succeeded there.
- **Rejected.** Accepting it always: `mkdir` also serves as a lock, and to find a free name.
- **Before the first commit** the error must still protect an earlier job's results. So set-up's directories get an extended attribute with the job's id and the rank, and a relaunch accepts those. Without extended attributes it needs `exist_ok=True`.
- **Still open.** K30's other case: without a spare, a time in the state stops the job only at its first load.
- **Test.** `tests/end_to_end/test_setup_directories.py`.
