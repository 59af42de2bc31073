# EXEC-6 and EXEC-21: a rank missed another rank's removal or directory

- **Found by:** An independent tester (a language model).
- **Symptom:** Under images, `INQUIRE` found an input that rank 0 had removed, and writes into a directory of rank 0
  failed. The exit code was 0.
- **Cause:** The client reported only queries that failed, and a failed write recorded no missing ancestor.
- **Fix:** Every query of the working directory, and every missing ancestor, is compared with the other ranks' writes.
- **Cost:** A successful `stat` in the working directory now waits for the file monitor, as an `open` does.
- **Tests:** `test_input_that_rank_0_removed_is_absent_on_rank_1_or_reported`,
  `test_file_in_a_directory_of_rank_0_is_written_or_reported`
