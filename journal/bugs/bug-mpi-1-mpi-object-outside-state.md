# MPI-1: an MPI object outside the state was not restored

- **Found by.** An independent tester (a language model).
- **Symptom.** A replacement sent with the datatype of step 0.
- **Cause.** The runtime's own package was exempt.
- **Fix.** Datatypes, groups, statuses, operations and requests are saved by value. A rebound persistent request counts as unsavable.
- **Cost.** Such a request stops the job unless it is in a cache.
- **Test.** `test_datatype_rebuilt_in_late_step_survives_reclaim`.
