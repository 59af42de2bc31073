# Waits without a bound or a message

Found by reading the awaits, joins and blocking reads of the agent, the supervisor, the launcher and the commands.

| Wait | Why it has no timeout |
|---|---|
| `stop`, `checkpoint` and `drain`, while a coordinator answers | A flush takes as long as the store needs. They now print the job's state and what it waits for. |
| The launcher's fork server, to start a node or to clean up, and its file server's exit | A large cache takes long to delete. The message has the pid. |
| The reader of standard output, at the exit | It may be a pager, and the lines must not be lost. |
| The end of standard input, for the comparison with a finished job's | The producer may be slow. |
| The lock of an earlier release's installation | Its holder compiles. |

Each prints its message after 30 s. Tests: `tests/launcher/test_long_waits.py`, `test_long_operation_names_what_the_job_waits_for_once`.

Left as they are: the start's local subprocesses (`ldd`, the probe of the CPU and the survey of software), which wait only for the machine's own disk.
