# OPS-105: `verify --steps` said SAFE for random output

Found by an independent tester (a language model).

- Cause: It compared the `output/` of a stopped job, where a growing file may be that of an earlier commit.
- Fix: It reads a stopped job's files from its last commit.
- The same mistake elsewhere: printed lines that differ between any two runs are exempt, so a program that only prints a random result was SAFE.
  Without a file or a state the verdict is now NOT VERIFIED.
- Tests: `test_growing_file_of_a_stopped_run_is_compared_whole`, `test_lines_that_vary_without_faults_are_no_evidence_by_themselves`
