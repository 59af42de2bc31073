# LIMIT-106: a restore of 250 ranks crashed the agent

Found by an independent tester (a language model). It showed once the page store used its disk.

- Cause: The request had 254 descriptors, and one message of a Unix socket takes 253.
- Fix: A message with more is queued in a new socket pair, one end of which travels instead. Several messages on the channel itself could be torn by EAGAIN.
- Test: `tests/test_channel.py`.
