# KB-16, KB-17: `output/` can show what the job later takes back

**KB-16** has no fix: see the proof in [output-reconciliation.md](../output-reconciliation.md#k19-is-an-assumption-about-the-store). A directory, the file server and MinIO order an abort and a completion.

**KB-17** is open. `output/` shows commits that are only in memory, and overlapping losses can revoke one. A file then has the bytes of the earlier commit until the steps are repeated.

| Option | Why not |
|---|---|
| Keep the later file until the job has passed it | The repeat may write other bytes, such as times, so a file would be that of no surviving commit for as long. |
| Publish only store-level commits | The output would lag by the flush interval, which is far longer, and a damaged checkpoint or an earlier restore point still takes it back. |

Neither was built. `test_published_file_never_goes_back` in `tests/file_storage/test_output_attributes.py` shows the bug.
