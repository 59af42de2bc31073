# CORE-304: a suspended launcher got healthy nodes evicted

Found by an independent tester (a language model), in the fix of CORE-205. With `--step-timeout 5s`, Ctrl-Z for 100 s caused an eviction and two rollbacks. A third would have failed the job.

- Cause: A capture that waited for the launcher to take its lines counted as a sandbox that does not answer.
- Fix: The sandbox is awaited only until it has written its pieces.
- Test: `tests/agent/test_capture_wait.py`
