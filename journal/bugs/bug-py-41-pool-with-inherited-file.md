# PY-41: an idle pool that inherited an output file stopped the job

- **Found by.** An independent tester (a language model).
- **Symptom.** With a `multiprocessing.Pool` that set-up creates after `open(path, "w")`, step 0 failed after 30 s: "the child process 'python' is still at work".
- **Cause.** Only an inherited descriptor in append mode was exempt.
- **Fix.** A fork that waits for an item is exempt for the descriptors that the rank has too.
- **Cost.** None.
- **Test.** `test_idle_pool_that_inherited_an_output_file_is_accepted`.
