# CORE-23: a publication of output starved the evacuation

- **Found by:** An independent tester (a language model).
- **Symptom:** A notice to all nodes during a publication stored no checkpoint, although one fitted. At the job's end it lost the final commit.
- **Cause:** An evacuation restricted only uploads, and there was none once the output had been captured.
- **Fix:** Publications wait while only the store can save the checkpoint. The final state is evacuated ahead of the output,
  unless its flush is skipped.
- **Cost:** Output appears later. Up to 32 MiB of chunks per publication may be in flight, and still share the store.
- **Tests:** `test_publication_waits_for_the_upload_of_a_warned_node`,
  `test_notice_to_all_nodes_during_the_final_output_saves_the_final_state`
