# LIMIT-104, EXT-6: the ranks' sockets exhausted descriptors after the preflight check

- **Found by:** An independent tester (a language model).
- **Symptom:** 2 x 48 ranks that each exchanged with all others failed with tracebacks at a hard limit of 2,048, where 740 was documented. All agents crashed at once, with both copies of the commit.
- **Cause:** The agent and the supervisor had a descriptor for each pair of ranks. EMFILE counted as a failed link in one place, and ended the agent in the others.
- **Fix:** [Holders](../socket-holders.md) keep the sockets beyond a share of the limit. `describe_shortage` tells a lack of descriptors, memory or threads from other errors. Such an agent frees a reserve of descriptors, passes its bundles on, and is evicted by name.
- **Cost:** One process of 17 MB for each limit's worth of further sockets.
- **Test:** `tests/faults/test_resource_shortages.py`, `tests/agent/test_link_sockets.py`
