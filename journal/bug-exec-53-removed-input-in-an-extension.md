# EXEC-53: `--restart-from` supplied the inputs that the model had removed

- **Found by:** An independent tester (a language model).
- **Symptom:** An extension used an observation file or a cold-start flag a second time, with exit code 0.
- **Cause:** An import discards the source's list of inputs, since the new job may have others.
- **Fix:** The piece has the name and digest of each removed input. An import omits an input that matches both.
- **Cost:** A rank reads each removed input once more, at the next checkpoint.
- **Limit:** The piece of an earlier release has no such record, so its extension gets all inputs.
- **Tests:** `test_removed_input_stays_removed_in_each_extension`, `test_extension_gets_new_content_under_the_name_of_a_removed_input`
