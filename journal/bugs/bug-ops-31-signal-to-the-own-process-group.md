# OPS-31 (open): a program that sends SIGTERM to its own process group may never finish

- **Found by:** A developer, while repairing the fix of OPS-27.
- **Symptom:** A rank with a child and a handler of SIGTERM calls `os.killpg(0, SIGTERM)`. It ends by that signal, and each new node repeats this.
- **Cause:** The group includes the agent and the ranks' parent, so the signal is a notice to all processes of the node. The rank ends as in OPS-24, and a first crash on a warned node does not count.
- **Not attempted:** A process group for each rank, which would change what every signal to a node's group reaches.
- **Test:** The case `child` of `test_program_that_signals_its_process_group_finishes`, expected to fail
