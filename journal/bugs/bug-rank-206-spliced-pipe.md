# RANK-206: a restore dropped a pipe's data beyond its nominal capacity

Found by an independent tester (a language model). A pipe that `splice` had filled from a socket held 90,000 bytes, and 65,536 after a takeover.

- Cause: The capacity counts buffers, which can exceed a page. The capture limited `tee` to the capacity in bytes, and the restore ignored the count of its write.
- Fix: The capture copies all buffers. The restore splices such data from a socket again, and enlarges the pipe only if its node's buffers are smaller. The cut waits while the data exceeds both the capacity and `fs.pipe-max-size`.
- Test: `test_states_of_one_kind_are_exact_without_privileges[spliced_pipe]`.
