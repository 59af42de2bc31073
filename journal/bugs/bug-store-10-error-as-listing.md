# An error counted as an empty listing

Found by an independent tester (a language model).

- **Symptom.** `clean` deleted chunks that `--restart-from` needed.
- **Cause.** obstore accepts any root element, and `clean` derived the needed chunks from that listing.
- **Fix.** Buckets are listed through botocore, with a check of the root element. The needed chunks no longer depend on the listing. Repeating an empty listing was rejected, since it misses a later page.
- **Cost.** A process that lists a bucket imports botocore, which takes 0.2 s.
- **Test.** `tests/store/test_invalid_responses.py`.
