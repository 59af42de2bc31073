# LIMIT-107: a node's ranks together had more open files than a restore could open

Found by an independent tester (a language model). 48 ranks with 100 files or shared mappings each committed at a limit of 4,096, and no restore succeeded.

- Cause: The supervisor opened all descriptions at once, and kept one descriptor for each unlinked file. A capture likewise kept a duplicate of each pipe and socket.
- Fix: A restore creates descriptions in batches that fit its limit, and installs each at its final number. Temporary children hold the unlinked files. A capture keeps 8 duplicates,
  and waits if the processes and the largest set of connected sockets exceed the limit. A send waits while the user's other processes fill the limit of descriptors in flight.
- The generated states found a regression of this fix before it landed: a finished listing of `/proc/self/fd` was repeated while the table was still incomplete, so the program read entries twice.
- Tests: `test_ranks_together_may_exceed_the_descriptor_limit` and its neighbours in `tests/image/test_states.py`.
