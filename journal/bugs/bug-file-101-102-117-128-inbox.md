# FILE-101, FILE-102, FILE-117, FILE-128: files of the inbox were missed

- **Found by:** An independent tester (a language model).
- **Symptom:** A model that looked for `STOP` once missed it (FILE-101). A second file of one name never appeared
  (FILE-102). A takeover in a store outage made a file vanish (FILE-117). Nothing appeared if the store contained
  the launch directory (FILE-128).
- **Cause:** The inbox was an unsaved cache of names: a lookup got the previous listing, the first version of a name
  was final, and its removal hid the name for ever. Any hidden prefix hid the path.
- **Fix:** A lookup waits for a listing that is more than 3 s overdue, for at most 2 s in each outage. A timer was
  rejected, since every job would then poll the store. The piece saves the last results. The owner of a name gives each
  version (the object's identity and size, and the bytes of a small one) its own inode, and a version is consumed once
  that inode has lost the name. A copy of the store delivers nothing twice. The longest prefix decides what is hidden.
  A file whose name the launch directory or the program has, or whose directory is new, gets a message.
- **Cost:** One listing of the store for the first failed lookup after 4 s without one. Two or three requests a
  second for a file of the inbox that the program polls. A new table and new fields in the files' piece.
- **Limit:** A bucket without versions dates objects to the second, so two equal files within one second count once.
- **Tests:** `tests/file_storage/test_inbox.py`, `tests/end_to_end/test_inbox.py`
