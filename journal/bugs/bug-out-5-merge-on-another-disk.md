# A merge of a directory on the node's own disk lacked the files from before a move

Found by a developer (a language model) while fixing OUT-4.

- **Symptom.** Steps wrote `frames/` outside the output directory, on a disk that the nodes do not share. After a takeover, the merge after `job.run` had only the later frames.
- **Cause.** The earlier files were copied to `outside-files/`, and no check looked at listings.
- **Fix.** A piece has each such directory's inode, birth time and four newest names. If a restore finds another directory that lacks one, a listing that is followed by a read of an earlier step's file is an error.
- **Cost.** The error can come after the last step. Listings of the current directory are not checked, since imports make them too, and nor are other ranks' files.
- **Test.** `test_merge_of_a_directory_on_another_disk_is_an_error`.
