# A short read truncated an output file

Found by an independent tester (a language model).

- **Symptom.** With one emulated short `preadv`, the job exited with 0 and a wrong file.
- **Cause.** The scanner took one read for a whole block.
- **Fix.** It reads until the block is full or the file ends, as does the copy into a piece.
- **Cost.** None.
- **Test.** `tests/output/test_file_systems.py`.
