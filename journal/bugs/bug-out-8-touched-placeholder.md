# OUT-8: `touch` of another rank's file after `job.run` zeroed it

- **Found by:** An independent tester (a language model).
- **Symptom:** A rank listed the directory, touched another rank's file, and then changed, renamed or linked it. The published file had zeros, with exit code 0.
- **Cause:** A placeholder is identified by its inode, size and modification time, so it was never filled.
- **Fix:** `os.utime` first fetches the content. For native code, a placeholder is identified again when the rank acquires its path. `os.chmod`, which raised `FileNotFoundError` for an unlisted file, looks it up.
- **Rejected:** The inode and size alone would also match a file that the rank has overwritten.
- **Open:** Another tester showed zeros after a native `touch` and a hard link of one file. To match a file without blocks by its inode
  and size would fill one that the rank has truncated and extended, so that was not tried.
- **Cost:** `os.utime` of another rank's file copies it to the node.
- **Test:** `test_touched_file_of_another_rank_keeps_its_content`
