# A piped standard input

## Problem

`mpiexec` gives its standard input to rank 0, and many models read their settings from it. A file was easy: rank 0 opens it through the file
server, and an image holds the offset. A pipe can be read once, by one process on one machine, but rank 0 moves and rolls back. A read failed.

## Options

| Option | Verdict |
|---|---|
| Read the pipe to its end before the job starts | Exact and 10 lines, but a pipe that nobody closes, as under `ssh` or a test runner, would block every job |
| Wait a second for data, and take silence for no input | A time window would decide the result: `(sleep 5; echo 3) \| tideover run` |
| A log of chunks in the store, each stored before its delivery | Allows interactive input. But `srun` gives every agent the same input in other chunks, and the writers would have to agree on boundaries |
| **One record, written in the background at the pipe's end** | Chosen |

The supervisor gives rank 0 a pipe at once, and fills it when the record exists. A cut saves the bytes written minus `FIONREAD`. A program that
never reads is not delayed. The record is created if absent, so all agents and all resumes agree, and a command with another input stops the job.

It costs interactive input, and the record has a limit of 64 MiB. The limit stops the job only when rank 0 has read that far, since
`yes | tideover run` is a valid command.

Measured: `tests/cli/test_standard_input.py` copies 589 kB exactly through a kill, a reclaim and a resume.
