# CORE-910, CORE-911: three seeds of the simulator fail (open)

Found among about 9,000 new seeds. No fix has been tried, and it is not known whether `bba3f8ca` has either bug.

- **CORE-910,** seed 30005. After an injected crash, partitions, store outages and a damaged store, the job gives up "after 3 attempts" at step 0. The invariant does not accept that many attempts for these faults.
- **CORE-911,** seeds 90030335 and 90030454. The final commit is revoked from the store, and the job then finishes at once. `check` reports that it finished without its final state.
  The first seed has `--skip-final-flush`, which allows that finish, so the report of a stored final state may only be outdated.
- **Tests.** `tests/known_issues/test_simulator_seeds.py`.
