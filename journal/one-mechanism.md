# Deleting all mechanisms but one

## Problem

The release had four ways to protect a program: declared state with a search for the variables outside it, the client, restart markers, and images of
one process that forwarded each MPI call. The first three start the program again and guess what it held. They had 46 open reports of wrong output, and each
round of testing found more. The fourth was exact but slow. Sandboxes (sandbox-cut.md, images-of-process-trees.md) replace all four.

## What was deleted

One commit removed 61,335 lines and added 631. **`abdf0b4d` is the last commit with each design below.** There `agent` is `node`, `launcher` is `cluster`,
`archive` is `stored` and `mpi` is `libmpi`. The figures are those of its `docs/performance.md`, all measured, mostly on earlier commits.
A *copy* is the time that all ranks need to copy their state at once.

| Design | Packages | Lines | Its figures |
|---|---|---|---|
| Declared state: the step loop, set-up replay, bootstrap logs, generators, core binding | `rank/*.py`, `rank/affinity`, part of `state` | 7,203 | 3.3% of the wall time lost at 1/60 of the lab's times; ranks blocked for 1.2 to 2.0 copies; kill to next step in 7.6 to 13.0 copies |
| Zero-copy capture | in `state` and `rank` | | Ranks blocked for 1.3 to 1.5 ms; 1.4 to 1.7 copies added |
| Live takeover | in `rank` and `agent/ranks` | | Time lost over transfer time of 0.09 to 0.24, against 1.07 to 1.14 with stop-and-copy |
| Variables outside the state; native libraries' memory; rehearsals | `rank/outside`; `rank/libraries`; `rank/rehearsal` | 11,357; 2,468; 1,415 | With all checks, a checkpoint added 5.8 to 6.7 copies instead of 3.8 to 4.8, and a recovery took 1.04 to 1.21 s instead of 0.55 to 0.63 |
| The file monitor; output directories of single ranks | `rank/files`; `output`, `agent/shared_output` | 7,732; 4,363 | |
| The copy of mpi4py's API, and the engine as a CPython extension | `rank/mpi`; part of `transport` and `native` | 5,210; 1,930 | Step time over MPICH's: 1.01 to 1.03 (`stencil`), 0.85 (`solver`), 0.64 (`solver-small`) |
| The client and markers | `rank/compiled`, `client` | 5,420 | 5.1 to 8.0 copies added for a checkpoint; kill to next step in 13.1 to 16.6 copies. Markers were not measured |
| Images of one process, with forwarded calls | `compiled` | 8,579 | MITgcm's step took 1.1 to 2.2 times `mpiexec`'s; 10 to 20 us for a call |
| The ranks' fork server and instances | `agent/ranks` | 2,336 | |
| `verify` from inside a rank | `verify`, `rank/verification` | 1,665 | |
| Their options and start-up checks, with the scan of a script's imports | part of `cli` and `agent` | 979 | |

Not all of that is a net gain. `job`, a new `verify`, the migration, and `forwarding` for released images came back as about 7,000 lines. Zero-copy capture and
live takeover have no successor yet, so their figures are losses.

## Decisions

- **Delete first, port afterwards.** The default was switched, and the packages went in one commit, before any old test was ported. Keeping both paths
  green would have meant porting tests of code that was about to go. An import graph gave the edges from surviving to deleted modules.
- **A job's identity no longer reads source code.** The release followed a script's imports to hash its modules. Now the identity has the commands, the directories,
  and the digests of each executable, its libraries and a Python script. The file server pins every other file at its first read, whatever language reads it.
  An edited module therefore no longer refuses a resume: the job goes on with the text that it read, as an uninterrupted run would.
- **A failed job does not take a corrected program.** It seemed safe to accept one if the job had no checkpoint. But every job commits an empty checkpoint
  before its launch, and a program without collectives stays at step 0 for days, so the step tells nothing. The failure's message names `--fresh` instead.
- **`--cpu-level` no longer permits mixed CPUs.** An image keeps the code that its libraries selected, and a library that is loaded later selects again (K17).
- **`--shared-directory` and `--takeover` are accepted without effect,** since the same command must resume a released job. The markers' options are errors.
- **Any rank count.** Groups of different sizes would have changed the protocol, the cache and the stored index. Instead only the last group is smaller,
  and its bundle has empty pieces for the missing ranks. Neither the coordinator's decisions nor the transfers changed.
- **`admin` is below `agent`,** although above was planned: a joining agent asks the running job for its status. Moving `connections` out of `agent` ended their cycle.

## Wrong guesses

- The supervisor seemed free of the CPython extension, but loaded it for two small functions and the agent for a memory fence. The functions run as plain
  Python, and a lock gives the fence.
- `os.memfd_create` and `os.pidfd_open` crept back within an hour, although conda's Python lacks them. `tests/test_system_calls.py` caught both.
