# Telling a late node from a resume

**Problem.** An agent took any `stop` record older than itself for an earlier run's, and resumed the
job. Under an autoscaler every exit is followed by a new machine, so a stopped job would start again
within minutes, and a failed one would fail forever. The late node and the user's resume run the same
command, so something in the command has to differ.

| Option | Why not |
|---|---|
| Resume only with `--resume` | The flag ends up in the launch template, and then every late node resumes. |
| `--no-resume` in the template, and a command that clears the outcome | Two steps, and a requeued Slurm script needs both. A node of the old group that boots between them resumes. |
| Compare the machine's boot time with the stop | The autoscaler's replacements boot after the stop too. |
| **A run id** | Chosen. None of the others was built. |

The first agent with an id stores the log's tail index under that id, with create-if-absent. The others
read it and use it as the `start_index` that the election already had, so the protocol did not change.
Slurm (job id and restart count) and Kubernetes (the Job's uid) supply a new id exactly when a resume is
intended.

Exit code 75 means both "dismissed" and "stopped", and 1 both "failed" and "crashed". A late node's code
3 lets a recipe end its group without parsing a status, at the cost of one more boot.

The id has a default only with a notice source or provisioning commands, which imply unattended
machines. Agents that are started by hand still resume with the same command.
