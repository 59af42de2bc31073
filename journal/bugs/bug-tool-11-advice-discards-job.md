# The advice after Ctrl-C discarded the job

Found by an independent tester (a language model).

- **Symptom.** `run --fresh` said that the same command resumes the job.
- **Cause.** The text ignored `--fresh`.
- **Fix.** With that option it prints the command without it.
- **Cost.** None.
- **Test.** `tests/cluster/test_deletion.py`.
