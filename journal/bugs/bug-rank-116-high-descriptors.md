# RANK-116, LIMIT-108: a restore silently closed high descriptors

Found by independent testers (language models). A file at descriptor 10000 gave EBADF after a takeover.

- Cause: Every descriptor from 8192, or half the limit, counted as the runtime's.
- Fix: The engine marks each of its open file descriptions with `F_SETSIG` 32, a signal that the C library reserves. An image omits those, and saves all others at any number.
- Not chosen: a list of numbers in the engine. A forked child inherits the descriptors but not the engine, and keeps them after its parent has reused the numbers. The mark travels with the description.
- Tests: `test_states_of_one_kind_are_exact[descriptors]`, `test_descriptors_and_their_limits_survive_faults`. They replace a test that expected a refusal of such pipes.
