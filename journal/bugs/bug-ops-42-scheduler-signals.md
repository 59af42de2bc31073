# OPS-42: SIGUSR1 and SIGUSR2 ended a job without a save

- **Found by:** An independent tester (a language model), from reports about `sbatch --signal`.
- **Cause:** Both had their default action in every process.
- **Options:** To ignore them would keep the job running, but Grid Engine's `-notify` sends no SIGTERM between SIGUSR2 and SIGKILL. To
  stop the job would let one node's warning end all nodes.
- **Fix:** They act as SIGTERM does: the launcher saves and stops, and an agent has a notice. The ranks, their children and the file server
  ignore them, since a scheduler may signal every process, and a rank that has died cannot be saved.
- **Cost:** A program's own handler still works, but a shell cannot trap a signal that was ignored at its start. A handler that a step
  has installed and a restore has lost (HID-90) now misses its signal instead of ending the rank.
- **Tests:** `tests/end_to_end/test_scheduler_signals.py`
