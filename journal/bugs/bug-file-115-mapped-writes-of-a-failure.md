# FILE-115: `failures/` lacked writes through mappings

**Found by** an independent tester (a language model): the surviving ranks' mapped files had old bytes.

**Cause.** Each group took its snapshot while the killed ranks' dirty pages were still in the kernel, or on their way to another group.

**Fix.** Each file server has its kernel write back the files that are open for writing, and no group takes its snapshot before all have done so. A wait for the ranks' exit would not do, since a retainer keeps a restored rank's mappings.
If a write-back needs a server that has failed, a message says so after 60 s, and the other files are saved.

**Test.** `tests/filesystem/test_failed_mappings.py`.

**Cost.** One more barrier in the store at a failure.
