# CORE-23: a publication of output starved the evacuation

- **Found by:** An independent tester (a language model).
- **Symptom:** A notice to all nodes during a publication stored no checkpoint, although one fitted. At the job's end it lost the final commit.
- **Cause:** An evacuation restricted only uploads, and there was none once the output had been captured.
- **Fix:** Publications wait while only the store can save the checkpoint. The final state is evacuated ahead of the output,
  unless its flush is skipped.
- **Failed attempts:** To put the final state first in every case: a second tester showed that an upload that could not fit then
  blocked a small output. It now yields to a small output, and to any if it is known not to fit.
- **Cost:** Output appears later. Up to 32 MiB of chunks per publication may be in flight, and still share the store. The first tester's
  case has just that much per node, so it needs the whole notice: one of three runs saved the commit (K21).
- **Tests:** `test_small_final_output_does_not_wait_for_the_upload_of_a_warned_node`,
  `test_publication_waits_for_the_upload_of_a_warned_node`,
  `test_notice_to_all_nodes_during_the_final_output_saves_the_final_state`
