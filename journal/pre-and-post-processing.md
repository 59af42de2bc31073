# Commands before and after the program

**Problem.** An OpenFOAM case runs `decomposePar`, the solver and `reconstructPar` in one directory. The run directory exists only inside
the job, so the last step needed a copy of `output/` merged with the inputs, and neither step was protected. A wrapper script cannot do
it alone: it needs a barrier of all ranks before and after the solver, and a rank can initialise MPI only once.

| Option | Why not, or why |
|---|---|
| Phases in the coordinator, each with its own launch | New states in the commit log, the recovery and the simulator |
| A wrapper that calls `MPI_Barrier` | It would use up the rank's only `MPI_Init`. |
| Locks on a shared file | Nothing orders rank 0's lock before the others' first try. |
| A Python wrapper | 10 MB more in each rank's image, and a resume would depend on that interpreter |
| **A `/bin/sh` wrapper, with empty files in an unpublished shared directory** | Chosen: `supervisor/phases.py`. The phase is state of the images and of the file system, so every cut and rollback is right without a change. |

A waiting shell polls, every 0.1 s at first and then every second. No program runs meanwhile, so no step pays for that.
Without `--post` the shell replaces itself with the program.

**Corrections to the first design.**

- Rank 0's shell waited for the others in the foreground. The supervisor checks `MPI_Finalize` when a rank's first process exits, so a
  program that omitted it on rank 0 would have hung. The wait and `--post` now run in the background, and the supervisor reads their
  result when no process is left.
- A shell turns a segmentation fault into the exit code 139, which is an error and not a crash that is tried again. It passes the signal on.
- The commands must not see the MPI library's variables: `from mpi4py import MPI` in a `--pre` script would have become rank 0.

**Limits.** The commands are serial, and all nodes are held while they run. Their text is part of the job's identity, and only that of `--post`
[can be corrected](bugs/bug-kb-45-corrected-post.md). A syntax error is refused at the start, and a failure leaves the run directory beside `output/`.
`--step-timeout` also applies to `--post`. OpenFOAM itself was not run.
