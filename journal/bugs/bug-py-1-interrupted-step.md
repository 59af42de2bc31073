# PY-1, PY-2: a rollback left a file, a figure or a lock half changed

- **Found by.** An independent tester (a language model).
- **Symptom.** A node was killed while a survivor's step had a NetCDF file or a figure open. The job exited with 0 and a wrong file.
- **Cause.** The exception that interrupts a step skips its rest, and the process was reused.
- **Fix.** `rank/interruptions.py` reuses a process only if the program imports nothing but listed packages and has no new open file. Otherwise the group gets a new instance on its node, which counts as no crash.
- **Failed attempts.** The first version read the umask in a rehearsal, whose system call filter forbade that.
- **Cost.** After a sudden loss, the survivors of most programs repeat set-up and step 0, at the same time as the replacement. The stencil and warned takeovers are unaffected.
- **Test.** `tests/end_to_end/test_interrupted_steps.py`.
