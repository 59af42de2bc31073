# CORE-205, CORE-207, CORE-208: a suspended launcher or a stalled terminal lost the newest commit

Found by an independent tester (a language model), with Ctrl-Z, Ctrl-S, and an SSH connection that stalled and then dropped.

- Causes: An agent sent to its launcher with a blocking call on the loop that also sends its heartbeats, so nodes whose ranks print counted as lost.
  The launcher drew its progress bar on its own loop, where a stalled terminal blocked it, and a closed one raised an error that killed all nodes.
- Fix: An agent queues what the launcher does not take. A capture waits until the lines before it have left the node, which the blocking call had ensured,
  so a suspended launcher delays commits and loses no line. A thread draws the bar.
- At first the call still blocked beyond 16 MiB in one agent's queue. [Back pressure](bug-limit-101-fast-printing.md) now bounds that queue.
- Tests: `tests/launcher/test_blocked_launcher.py`
