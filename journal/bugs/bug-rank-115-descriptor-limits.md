# RANK-115, KB-35: a rank with a lowered or exhausted limit of descriptors could not be restored

Found by independent testers (language models). After `setrlimit(RLIMIT_NOFILE, 4096, 4096)`, or with no free descriptor, checkpoints committed and each restored rank aborted.

- Cause: The engine needed numbers from 8192 on, and its client needed two free numbers below the program's soft limit to attach again.
- Fix: The engine takes any number that the hard limit allows, and raises the soft limit while it receives a descriptor. When a restored client creates its socket, the supervisor raises the soft limit,
  and the engine lowers it again. That also serves the client in an earlier release's image. If the hard limit has no room for the engine's descriptors, the cut waits and then stops the job by name.
  A hard limit that is lowered before `MPI_Init` now works too.
- Cost: An image of format 3 has not been checked. If its hard limit leaves fewer than 512 descriptors, the restored process sees the node's hard limit.
- Tests: `tests/end_to_end/test_descriptor_limits.py`, `tests/compatibility/test_version_3_limits.py`.
