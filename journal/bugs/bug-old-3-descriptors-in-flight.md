# OLD-3: ETOOMANYREFS crashed an agent

- **Found by:** An independent tester (a language model).
- **Symptom:** An agent in a user namespace crashed while it passed descriptors, beside other jobs of its user, and the commit was lost.
- **Cause:** The kernel limits the descriptors in flight of all of a user's processes together, and the channels took that refusal as fatal.
- **Fix:** They repeat the send, in order. After 60 s it is a shortage, which evicts the node by name. A node's unread rank sockets take at most an eighth of the limit.
- **Test:** `tests/agent/test_resource_limits.py`, with an injected error, since root is exempt from the limit.
