# `verify` compares whole runs

## Problem

The former [`verify`](verify.md) compared digests of the state, the files and the variables at every step. It needed a socket into each rank, a seccomp
listener and a walk of the program's objects, and a second procedure for compiled models. Its question was whether the declared state is complete. Images
make that question void, apart from `--restart-from`.

## Decision

It runs the unchanged command twice and compares what the jobs leave: `output/`, each rank's lines, and the state at the return of `job.run`. A third run
separates a program that is not deterministic from an effect of the faults. `--state-only` adds two jobs, joined by `--restart-from`.
The package went from 1,358 lines, plus 322 in the rank, to about 650.

| Option for placing the faults | Result |
|---|---|
| By the clock | Not tried alone: a program of one second ends before a takeover does. |
| A step gate in the agents | Chosen. The faults fall at 20%, 40% and 70% of the steps, at any speed. |
| The gate alone | Wrong for GROMACS with PME ranks, as an independent tester (a language model) found: its whole time loop is one step, so all faults fell in set-up and the result was `SAFE`. |
| The clock, if there are fewer than 10 steps or one takes half of the run | Added. A halo loop of 15 s now gets all three faults inside it (measured once). GROMACS was not run again. |

## What failed

- Reading the lines as `tideover logs` shows them. A rollback prints a line again if its text differs, so every program with a timer was `NOT SAFE`.
  Only the lines of work that was not undone are compared now.
- Seeding the generators was planned, and dropped: a missing seed is a finding that the user should get.

The result no longer names the first step or variable that differs.
