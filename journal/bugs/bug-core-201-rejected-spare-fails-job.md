# CORE-201: a store that denied writes for seconds failed the job at its next reclaim

Found by an independent tester (a language model), under `tideover run` with a 403 from S3 or a read-only directory.

- Cause: The new spare took the rejection for a wrong configuration, and the launcher stops the job for an agent's error.
- Fix: A launcher's node waits as in an outage, since the launcher has tested the store.
- Test: `test_only_a_standalone_agent_exits`
