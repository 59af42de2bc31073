# FILE-123, OPS-101, USER-1, USER-4, USER-5, OPS-210: `--restart-from` revived removed files, hid new ones, and refused a renamed directory

Found by an independent tester (a language model), three times separately: a year started from another experiment's restart file, with exit code 0.

- Cause: The run directory was rebuilt from lists of paths. They also lost directories' modes, FIFOs and extended attributes, and kept the removal of an inbox file.
- Fix: [The tree is taken from the source's tables](../extension-run-directory.md).
- Cost: The import walks the source's record of the launch directory, and copies the inputs of a moved directory.
- Tests: `tests/archive/test_run_directory.py`, which compares chains of jobs with one plain directory under random operations
