# FILE-110: new files of the host were hidden without a message

- **Found by:** An independent tester (a language model).
- **Symptom:** No message for a file that the program sought with `glob`, or by name outside the job's directories.
- **Cause:** Only a failed lookup in a shared directory was checked. Elsewhere the kernel also caches the failure.
- **Fix:** A listing is compared with the host if the directory's time has changed. The last 1,024 cached failures are
  checked again in the background at each checkpoint.
- **Cost:** One `stat` for each listing, and one `lstat` for each first failed lookup.
- **Tests:** `test_new_files_are_named_for_a_listing_and_for_a_cached_lookup`
