# RANK-207: no commit could be restored once a running executable had lost its x bits

Found by an independent tester (a language model). After `chmod 644` on a running helper, each restore failed with `Permission denied`.

- Cause: `PR_SET_MM_MAP` accepts only an executable file as `/proc/PID/exe`.
- Fix: The file server reports the owner's x bit while it restores, and a file of the image gets its mode last. For a file of the host, the restore names the file and the remedy. Existing commits become restorable.
- Test: `test_executable_without_its_mode_bits_is_restored`.
