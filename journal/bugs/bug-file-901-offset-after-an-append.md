# FILE-901: the offset after an append omitted leased writes and lists

Found by an independent tester (a language model), as a regression of the leases on files and of [MPI-IO in the rank](../mpi-io.md). After 79,000 bytes of rows and an append of one byte, `lseek(SEEK_CUR)` gave 1,001, 9,001 or 1,
even on one node. The bytes were right, but a program that indexes its records with `ftell` would store wrong offsets.

- Cause: The kernel derives that offset from its own size of the file. A lookup and a `link` replied with a size without the leased writes, and could even shrink the kernel's. And a write of a list or through a mailbox does not raise it.
- Fix: The home recalls a file's write leases before it adds a holder or changes a name. A node that has the file open with `O_APPEND` refuses writes of lists and mailboxes, so the rank makes plain ones.
- Tests: `test_new_descriptor_appends_after_leased_writes`, `test_link_does_not_shrink_the_size_for_an_append`, `test_offset_after_an_append_includes_lists_and_rows`
- Cost: An `open` ends the leases of a file that others are writing, as `stat` does.
- Remains: A descriptor that gets `O_APPEND` from `fcntl` can still miss its node's MPI-IO writes since the last `open` or `stat`. The last test expects that failure.
