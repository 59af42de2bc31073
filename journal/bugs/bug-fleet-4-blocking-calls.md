# FLEET-4: blocking calls in the agent's event loop

- **Found by:** An independent tester (a language model): a replacement that had restored 15,000 files was declared lost, repeatedly.
- **Cause:** It deleted its staged chunks in the loop that sends the heartbeats.
- **Search:** Reading found the deletion, the probe of the disk after a failure, `statvfs` at a rank's exit and before each replica and spill,
  the scan of all mounts, the control group's statistics, the listing of a model's directory, the opening of the final output, the close of
  an unnamed file and the spill of printed lines. All run in threads now. The test then found one that reading had missed: the comparison
  of the program's identity opens the input files.
- **Wrong guess:** That the deletion could simply run in the background. The next load would find chunks that are about to vanish, so
  the directory is renamed first.
- **Test:** A timer for stalls would assert a speed, and audit hooks see no `stat`. `tests/node/programs/audited_agent.py` profiles the loop's
  thread instead, and reports every function of `os` that is not listed as nonblocking, every sleep, wait and blocking socket call.

These remain in the loop:

| Call | Why |
|---|---|
| Creating one unnamed file per rank at a launch | An instance has its ranks from its construction. |
| Single names in a rank's directory after `job.run` | They must be atomic for the peers' requests. |
| The send to a local launcher | Printed lines must have left the node before their checkpoint is reported. Agents on a cluster have no launcher. |
| Decoding a manifest | It holds the interpreter's lock in any thread. |
