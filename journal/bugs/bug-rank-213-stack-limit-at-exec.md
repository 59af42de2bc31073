# RANK-213: after `setrlimit(RLIMIT_STACK)`, a restore changed the order of large allocations

Found by an independent tester (a language model). A sum over a set of pointers depended on the fault.

- Cause: The kernel derives `mmap_base` from the limit at the exec, and a restore executed with the present limit.
- Fix: The tracer records the limit at each exec, children inherit it, and the image stores it. An image of version 3 lacks it, and is restored as before.
- Test: `test_states_of_one_kind_are_exact_without_privileges[stack_limit]`.
