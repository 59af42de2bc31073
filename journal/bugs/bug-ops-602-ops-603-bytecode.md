# OPS-602 and OPS-603: bytecode caches

- **Found by:** An independent tester (a language model).
- **OPS-602:** After an edit of an imported module with valid bytecode, the same command said "already finished" and exited with 0. Python had read only the bytecode, which the comparison skips.
  Now a `.py` file that a rank has looked up counts as used. Deriving it from the bytecode's records would miss `PYTHONPYCACHEPREFIX`, and directories outside the launch directory, whose `__pycache__` only a piece records.
- **OPS-603:** A late import failed the job on a node with other or no bytecode, since the job's record of `__pycache__` was the first machine's. The user cannot restore that.
  Now a read of a cache file whose recorded bytes are nowhere fails with `ENOENT`. Python and numba then compile the source, which is verified like any input. numba would not survive `EIO` for its index.
  Hiding the host's bytecode would cost each rank a compilation at every launch.
- **Test:** `tests/end_to_end/test_code_caches.py`.
- **Cost:** A finished job is also refused after an edit of a `.py` file on which a rank has only called `stat`. A program that copies a lost cache file gets the error.
