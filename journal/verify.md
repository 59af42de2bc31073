# `tideover verify`

## Problem

P3 rests on the program's contract, and the runtime detects only some breaches: the step 0 comparison and
the rehearsal see one group for a few steps. A user needs an answer before a five-day run, for a program
that asks for 432,000 steps of a microsecond or of ten seconds. Figures below were measured on 2 cores of a
shared machine.

## Placing faults

| Option | Result |
|---|---|
| A fault trace, or the demo's observer that follows the status | Not built. Both need steps that are slow against a status message, and a cut lands thousands of fast steps ahead. |
| Sleep in each step | Not built. The run takes longer, and a starved machine still lets it end before its faults. |
| Ranks wait at a step that the launcher chooses | Chosen. Eight runs of a 10-step program on 3 nodes had the same three faults at the same steps. |

The wait is inside the step, so the protocol is unchanged. A rank passes the gate only to reach a cut, and
reports a step time of 3 s, so that its agent sets each cut one step ahead. That figure leaked into the
progress line as "12s at risk", so `verify` has its own line. Takeovers use stop-and-copy: a shadow tests
nothing about the program that a resume does not, and needs an unpredictable number of steps.

The first schedule hung: it waited for a `NodeLost` entry after the warned node's end, and none came.
It also missed a relaunch that followed a finished takeover, so now any relaunch ends the verification.

Checkpoint steps avoid multiples of small numbers, and such multiples plus one. A new process has run step 0
when it loads, so an odd step would hide a variable that alternates.

## What is compared

Final results alone name no step, and miss an accumulator that is first read after the run is cut short. So
each rank sends a digest per state entry, output file and variable at every boundary. That costs 5 ms per
step for the guide's program under the profiler: 1.8 ms for variables, 1.6 ms for the open-file check and
1.1 ms for the state. The step count is chosen from the time with this cost included.

| Harmless difference | Treatment |
|---|---|
| Scratch arrays differ after every restore | Only variables that still differ at the end are findings. |
| A gather buffer that is written every few hundred steps can be stale at the end | The resume was first placed between 50% and 80% of the run. It is now in the first half, so every periodic write recurs. |
| Timers, and printed times | A third run without faults shows what varies anyway. It runs only after a difference. It pauses in the steps whose lines differed, since "0.0 s" is otherwise equal in two runs and not in the faulted one. |
| `numpy.empty` in the state | Accepted if the states are equal after three steps. |
| Counters and caches of libraries | Installed packages are not searched. |

An unseeded generator in set-up survives faults, because its seed comes from the job. It is reported as not
safe anyway: two jobs differ, so nothing else about the program can be compared.

## Writes outside the output directory

A run that is cut short must not overwrite last week's `final.nc`, so detection is not enough.

| Option | Why not |
|---|---|
| The kernel's count of written bytes, as for shadows | It names no file, and sees the write afterwards. |
| Python's audit hooks | They miss HDF5, NetCDF and child processes. |
| A scratch working directory with links to the inputs | Writes follow the links, and absolute paths bypass it. |
| An overlay in a user namespace | Containers and some distributions forbid it. |
| Landlock | It blocks, but does not tell the process which path a library was refused. |

Only the chosen one was built: seccomp's user notification names and blocks the call, in native code and
children, without privilege. `--ignore` at first allowed a matching outside write. A pattern meant for output
logs would then have let the program overwrite the user's own, so it now only silences the report.

## Programs that it was not tuned to

Each was run once, partly beside another verification.

| Program | Result | Seconds |
|---|---|---|
| A teaching code for the heat equation, with Matplotlib images and a printed time | Safe | 66 |
| A pseudo-spectral Navier-Stokes solver with only the spectral velocity in the state | Not safe: named the physical velocity, which the next step reads, and two scratch arrays | 45 |
| The same with both | Safe | 38 |
| NetCDF appends, h5py, pandas, tqdm and a cached numba kernel | Safe | 45 |
| The same with its HDF5 file in the working directory | Not safe: named the file, which was not created | 12 |
| Veros's ACC set-up | Safe | 50 |
| A sum in the order of `ANY_SOURCE`, on 8 ranks | Not deterministic, in step 0 | 21 |
| 512 MiB of state per rank | Safe | 57 |
| A communicator that step 5 creates and a global keeps | Not verified: the takeover needs a relaunch | 5 |

## The porting guide

Both ports change 9 lines, counting a replaced line once. The guide shows them
as diffs, and the tests apply those diffs to the guide's own programs, so the text cannot drift. A context
manager or generator in place of `job.run` would save two lines, but a rollback cannot rebind a loop's local
variables, so it was not tried.

## Duration

Measured on an AMD EPYC virtual machine.

Three runs each, with the default `--steps`, on 2 shared cores. A program with slow steps runs about 30 steps and five
set-ups in all. If the results differ, a third run adds 12 steps and one set-up.

| Program | Ranks | Steps | Seconds |
|---|---|---|---|
| `ring.py` | 2 | 750 to 1,024 | 12 to 13 |
| The same without its accumulator, which needs the third run | 2 | | 18 to 22 |
| `-m tideover.examples.stencil --steps 432000 --block-size 16` | 8 | 306 to 469 | 25 to 35 |
| Steps that sleep for 1.5 s | 2 | 12 | 49 |
