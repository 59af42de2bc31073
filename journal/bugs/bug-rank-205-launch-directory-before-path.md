# RANK-205: `./NAME` ran instead of the `NAME` in PATH

Found by an independent tester (a language model).

- Cause: The launch directory was searched first.
- Fix: PATH is, as by `mpiexec`.
- Test: `test_path_precedes_the_launch_directory`
