# OPS-116, OLD-2: a `bf84b0a` job repeated the records of an open input

- **Found by.** An independent tester (a language model).
- **Symptom.** A job whose steps read on in a file that set-up had opened was upgraded, and ended with wrong output and exit code 0. That also happened after the release had failed it (OPS-116).
- **Cause.** The check after the load compared no offsets. Only `c9594b4c` marks a failure as permanent, and only some.
- **Fix.** The check uses `InitialFiles`, as an extension does, and names an input that a step has advanced or closed. A failed job is upgraded only if its message has the form of the program's own exception, exit or crash.
- **Cost.** The releases' records do not tell a check's verdict from an outage, so a job that failed in an outage needs `migrate`. A `bf84b0a` job that seeks before each read needs `--ignore-check upgrade`.
- **Test.** `test_first_release_job_stops_at_an_advancing_input`, `test_job_that_a_check_of_its_release_has_failed_is_refused`.
