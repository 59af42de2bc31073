# LIMIT-105: a commit omitted a mapping in the runtime's addresses

Found by an independent tester (a language model). After 25 TiB of reservations a rank lost its arrays in a takeover, and exited with 0.

- Cause: The scan skipped each mapping that started in `RUNTIME_ADDRESSES`, which nothing reserves.
- Fix: Each mapping that overlaps them must be the control area, the parked vDSO or a memory file that the supervisor has open. Any other stops the job by name before the commit.
- Not chosen: reserving the range at each exec. Its 1 TiB would count against `ulimit -v`.
- Test: `test_mapping_in_the_addresses_of_the_runtime_is_refused`.
