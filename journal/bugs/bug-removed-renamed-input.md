# `export` needed the host's copy of a renamed large input

- **Found by:** An independent tester (a language model).
- **Symptom:** After the user had removed that copy, `export` and the finished job's command exited with 1, although `output/` had the bytes.
- **Cause:** Only `--restart-from` read such bytes from `output/`.
- **Fix:** `OutputTree.read_part` does so for all readers, and verifies each block with the input's digest. A block that the job has partly overwritten still needs the input.
- **Test:** `tests/end_to_end/test_published_inputs.py`.
