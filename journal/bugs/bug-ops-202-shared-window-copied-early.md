# OPS-202: a state array in a shared window was saved as a mix of two steps

Found by an independent tester (a language model), with `load_checkpoint` and an extension.

- Cause: A rank copied shared memory when it reached the boundary itself, while other ranks were still in the step.
- Fix: The index has the address, and the reader takes the pages from the mapping's file in the image. A System V segment is read likewise. An array in a mapping of a job's file is still copied, since its unwritten bytes may be the host's. The index has its address too (`copied_addresses`), and the reader lays the file's written bytes over the copy.
- A checkpoint of `bba3f8ca` has only the copy.
- Test: `test_shared_array_is_saved_once_all_ranks_have_ended_the_step`
