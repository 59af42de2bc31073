# CORE-26: a notice to most nodes started no evacuation once the ranks had ended

- **Found by:** An independent tester (a language model). It was a lead from reading, and the simulator showed it.
- **Symptom:** During a stop or the final flush, two safe nodes were expected to take all copies, and publications went on.
- **Cause:** The bundles to be copied were counted by their instances.
- **Fix:** Without instances, each warned node that holds a bundle counts.
- **Cost:** None.
- **Test:** `test_notice_to_most_nodes_during_the_final_output_pauses_the_publication`
