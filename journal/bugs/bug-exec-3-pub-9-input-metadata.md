# EXEC-3 and PUB-9: inputs lost their empty directories, times and links

- **Found by:** An independent tester (a language model).
- **Symptom:** A model failed or lost output at its first write into an empty input directory. One that reloads a
  modified input reloaded it after a reclaim. A link between two inputs became a second copy.
- **Cause:** Only the contents and modes of files were copied.
- **Fix:** Both modes use one `InputSupply`, which creates directories, links and files with the original's time. The
  piece holds each input's time and link target, so a node's own copy of the original does not matter.
- **Cost:** About 20 bytes per input in each piece.
- **Tests:** `test_empty_directory_of_an_input_exists_in_the_working_directory`,
  `test_modification_time_of_input_survives_reclaim`, `test_input_keeps_its_time_if_the_original_gets_another`,
  `test_links_between_inputs_stay_links`
