# OPS-701: a fault ended a stop's publication without the message

- **Found by:** An independent tester (a language model).
- **Symptom:** The first node was killed during a stop. The job said only that it had stopped, and `output/` had 0.6 MB of a file of 60 MB. The same happened after a notice to all nodes.
- **Cause:** Only a node that was still publishing at its exit printed the message, and only the first group's node writes to `output/`. A change of the coordinator also ends that publication through its guard, and the launcher can end without that node's message. The simulator's test delayed every group, so a survivor always printed it.
- **Fix:** The coordinator prints the message before it records a stop, unless the ranks have run up to the stop and all of their owners have reported the publication.
- **Test:** `tests/simulation/test_stop_publication.py`.
- **Cost:** The message, which says "may lack", also appears at a stop during a restore, and if a new or warned owner completes the publication after all. A node that is still publishing at its exit repeats it.
