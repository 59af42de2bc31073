# Mapped writes were missed on overlayfs over tmpfs

Found by an independent tester (a language model).

- **Symptom.** A file that steps updated through `mmap` was wrong after a reclaim.
- **Cause.** Timestamps were trusted unless the file system had one of three names.
- **Fix.** The scanner writes a probe file through a mapping and uses the timestamp that changes. If none does, it caches nothing.
- **Cost.** One temporary file per output directory.
- **Test.** `tests/output/test_file_systems.py`.
