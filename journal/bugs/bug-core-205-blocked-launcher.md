# CORE-205, CORE-207, CORE-208: a suspended launcher or a stalled terminal lost the newest commit

Found by an independent tester (a language model), with Ctrl-Z, Ctrl-S, and an SSH connection that stalled and then dropped.

- Causes: An agent sent to its launcher with a blocking call on the loop that also sends its heartbeats, so nodes whose ranks print counted as lost.
  The launcher drew its progress bar on its own loop, where a stalled terminal blocked it, and a closed one raised an error that killed all nodes.
- Fix: An agent queues what the launcher does not take. A capture waits until the lines before it have left the node, which the blocking call had ensured,
  so a suspended launcher delays commits and loses no line. A thread draws the bar.
- At first the call still blocked beyond 16 MiB in one agent's queue. [Back pressure](bug-limit-101-fast-printing.md) now bounds that queue.
- Tests: `tests/launcher/test_blocked_launcher.py`

## Checkpoints and takeovers waited for the launcher

Once a node's text had filled its socket, no capture and no upload ended, so a reclaim could lose a commit.

- Fix: After 0.1 s the agent appends its queue to a file in its work directory, with the stream's offset. The launcher reads that file when the socket ends, and drops what arrives twice.
- A moved rank's text is then in two streams. Before the launcher takes a rank's text from another node than before, it loads all sockets and files, and handles the text that was sent earlier.
- Not built: To print the agents' copies from the store. That fails in a store outage, and has no events.
- Cost: Each capture empties the ranks' pipes, so under a suspended launcher the queue and the file grow by up to 1 MiB for each blocked rank and checkpoint. With a full disk the capture waits as before.
- Test: `test_suspended_launcher_delays_no_takeover_and_loses_no_line`
