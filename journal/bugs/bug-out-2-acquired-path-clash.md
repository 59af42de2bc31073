# An acquired file clashed with an earlier file of its holder

Found by an independent tester (a language model). The fix of STORE-1 caused it.

- **Symptom.** Steps replaced the file `result` by `result/log`, another rank appended to that after `job.run`, and every final publication failed.
- **Cause.** Only the rank that publishes both paths deleted the old one before its write.
- **Fix.** A rank deletes the files above and below each path that it has acquired.
- **Cost.** One request per acquired file and parent.
- **Test.** `test_acquired_file_replaces_what_its_earlier_holder_published`.
