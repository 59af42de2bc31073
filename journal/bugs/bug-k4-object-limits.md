# K4: changes beyond 50,000 objects and aliases beyond 1,000 were lost

- **Found by.** The project's own records.
- **Symptom.** Wrong output after a reclaim.
- **Cause.** Both searches ended at a limit.
- **Fix.** The search has none. A variable whose object has entered the state without a label is bound again at a restore, and a view of
  such an array stops the job.
- **Cost.** The search and each checkpoint take time in proportion to the number of objects. The second part does not apply to a state with
  `state_dict()` objects.
- **Follow-up.** An independent tester (a language model) found that with 400,000 objects a replacement needed more than a notice of two
  minutes to start. Each call of `id` ran five audit hooks, and the search's own objects triggered garbage collections. One hook now drops
  that event, the collector pauses during the search, and lists and tuples of scalars take a shorter path (`tests/rank/test_audit_hooks.py`).
- **Test.** `test_k4_more_than_50000_objects_outside_state`, and the case "array beyond the first 1,000 that enters the state".
