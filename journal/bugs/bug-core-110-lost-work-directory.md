# CORE-110: a lost work directory failed the job

Found by an independent tester (a language model), who emptied one node's work directory. The job failed with "could not be saved ... '/proc/2/stat'".

**Cause.** Removing the mount point detaches the sandbox's mounts. The tracer took the missing file for a process that had been killed, and reported an obstacle of the program at each try.

**Fix.** The tracer then reads its own status. If that is missing too, the sandbox ends, and the job rolls back into a new one.
The supervisor makes the same check before it reports a rank's error or exit: in one run of the test, a rank had missed the mounts before the tracer did.

**Test.** `test_lost_work_directory_is_a_fault_of_the_node` in `tests/faults/test_file_waits.py`.
