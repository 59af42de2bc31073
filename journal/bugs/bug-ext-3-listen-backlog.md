# EXT-3: the listen backlog was 128 with conda-forge's Python

- **Found by:** An independent tester (a language model).
- **Symptom:** While an agent was busy, 129 of 600 connections were queued, and the others waited for a retransmitted SYN.
- **Cause:** `socket.SOMAXCONN` is a constant of the interpreter's build.
- **Fix:** The backlog is 65,535, which the kernel lowers to `net.core.somaxconn`.
- **Test:** `tests/agent/test_resource_limits.py`
