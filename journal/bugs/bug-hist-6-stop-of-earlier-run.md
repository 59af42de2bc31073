# HIST-6: a paused agent of an earlier run stopped the next one

- **Found by:** An independent tester (a language model).
- **Symptom:** An agent got Ctrl-C while it was paused. It woke after the job was resumed, and stopped the job again.
- **Cause:** A request that no directive had confirmed named no run.
- **Fix:** A request names the run of the agent's last directive.
- **Cost:** None.
- **Test:** `tests/faults/test_earlier_runs.py`
