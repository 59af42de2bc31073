# CORE-202: after a disk was full for a moment, all later standard output was discarded

Found by an independent tester (a language model): 41 of 300 lines, exit code 0, and from an agent no message.

- Cause: Every error of a write counted as a reader that has left.
- Fix: The writer waits for a full disk, and continues at the first unwritten byte. If lines are still unwritten at the end, both commands say so, and `run` exits with 1.
- Tests: `test_full_disk_delays_lines_and_loses_none`, `test_run_fails_if_standard_output_stays_full`
