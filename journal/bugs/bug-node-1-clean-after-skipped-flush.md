# `clean` deleted every checkpoint after `--skip-final-flush` (NODE-1, TOOL-6)

Found by an independent tester (a language model).

- **Symptom.** `export` failed after a plain `clean`.
- **Cause.** It kept the newest commit, which had never been uploaded.
- **Fix.** It selects among the store-level commits.
- **Cost.** None.
- **Test.** `tests/cluster/test_deletion.py`.
