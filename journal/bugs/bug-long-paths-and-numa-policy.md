# A long path crashed each capture, and a restore reset the NUMA policy

Found by an independent tester (a language model).

- Cause: The kernel does not show a path of 4,096 bytes or more (`ENAMETOOLONG`). The policy of `set_mempolicy` was not saved.
- Fix: The cut waits while such a path is in use or in `/dev/shm`, and names it. A restore by the inode alone would change what `getcwd` returns. A thread's policy is saved unless it is the supervisor's, and restored where the node has its NUMA nodes.
- Test: `test_cut_waits_while_a_path_is_too_long`, `test_states_of_one_kind_are_exact_without_privileges[memory_policy]`.
- Open: The policy that `mbind` gives a range is not saved. It affects speed, and what `get_mempolicy` reports.
