# Input changes that no check saw

Found in the project's own records. Fixed in part.

- **Symptom.** A replacement read a child's pipe from its start again.
- **Cause.** Only regular files counted as open inputs.
- **Fix.** A checkpoint compares the buffers of each pipe from set-up, and stops if steps have read one. Replies of a child that gets requests are exempt, and so are unbuffered pipes and programs with several threads, where a reader may only copy a log.
- **Later fix.** When `job.run` returns, one reduction exchanges the inputs that were modified after set-up, and a rank that read other content stops the job, unless a step of any rank wrote the file (a regression that an independent tester found). An exchange through the store at each checkpoint was rejected, since it grows with the square of the nodes.
- **Still open.** In these cases the result is that of `mpiexec` with the same change at some time, and a check could not tell them from correct programs:
  - A growing file that a step reads to its end makes the same system calls as one of which it uses one record, and appends are promised to work.
  - A test for existence in a step is how programs watch for a stop file.
- **Test.** `tests/rank/test_pipe_inputs.py` and `test_k9_edit_between_reads_of_two_ranks`; two other `test_k9_*` are expected to fail.
