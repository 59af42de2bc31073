# FIELD-14, KB-62: holes were filled

- **Found by:** independent testers (language models).
- **Symptom:** `tar --sparse` wrote 64 MiB for one record, and a sparse file of 3 GiB was published at its full size.
- **Cause:** `st_blocks` followed from the size, the server had no handler for LSEEK, and a directory wrote the zeros of holes.
- **Fix:** `filesystem/holes.py` reports the blocks of 1 MiB that no write has touched, after it has recalled leases and mapped pages. A directory, the file server and `export` skip each part of at least 4 KiB that is all zeros.
- **Why not pages:** the server fills the gaps within a block, depending on the times of checkpoints. An archive would then differ after a fault.
- **Tests:** `test_holes.py` in `tests/filesystem` and `tests/file_storage`.
- **Cost:** an inode's row has one more field. Written zeros may become holes in `output/`.
- **Limits:** beyond the first 16 MiB, `st_blocks` counts whole stripes, so that `stat` needs no further call. It lacks the dirty pages of a large mapping. An input has no holes, and neither has an object of S3.
  The zeros of a hole still cross the network to the file server.
