# OPS-606: a link published a copy of credentials

- **Found by:** An independent tester (a language model).
- **Symptom:** After `ln -s ~/.netrc .`, `--share-output` made a copy readable to all users. Each copy of a linked input also had the time 0.
- **Cause:** Any small input was copied.
- **Fix:** A link stays a link if its target is in `~/.*`, or is outside the job's directories and readable only by its owner. A copy has the input's time.
- **Test:** `tests/end_to_end/test_published_inputs.py`.
- **Cost:** On S3 such a link is omitted and named.
