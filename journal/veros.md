# Running Veros unmodified

Veros 1.7.0 runs on tideover's mpi4py as it is. Three things stood in the way of a protected job: its
output needs parallel HDF5, its state is spread over several objects, and `run()` owns the loop and
the signal handlers.

## Output

| Option | Result |
|---|---|
| One file per rank, merged after `job.run` | Not built. It scales best, but a run of days has no readable file until it ends, and every rank writes in an output step, which ends every shadow of a live takeover. |
| Gather the whole state, and run Veros on rank 0 as if it were one process | Not built. A variable's mask is an arbitrary function of the state, so all of it would have to be gathered. |
| Every rank runs Veros's code, and the assignment `dataset[tile] = data` becomes a gather | Chosen. Scaling, masks, time levels and metadata stay Veros's own, and users' diagnostics need no change. |

The price is that rank 0 holds all files. Veros's only solver without native MPI already runs on rank 0,
so that rank limits the scale in any case.

- Diagnostics decide with `os.path.isfile` whether to create their file, which is collective. With
  node-local directories only rank 0 would say yes. The other ranks keep empty markers in their output
  directories, so a rollback removes them together with the file.
- `date_created` was the only content that depended on the clock. With a constant, the files are equal
  byte for byte between runs, between layouts, and between tideover and `mpiexec` on 4 ranks.
- The first version asked h5netcdf for the variable's `shape`. For an unlimited dimension that visits every
  variable of the file, and took 1.3 of the 2.8 s of output in a profile of 61 steps. The shape now comes
  from the last rank's tile.

Against plain Veros on 4 ranks with conda-forge's parallel h5py 3.16 and MPICH, all 123 NetCDF
variables with their attributes, and every dataset of the restart file, were identical after 130 steps.
Against one process the tests allow 1e-6 of a field's maximum.

## State

Reading Veros's source gave this list of what outlives a step.

| Object | Treatment |
|---|---|
| `state.variables`, each diagnostic's `variables` | Saved, constants too: a user's routine may write into any array |
| `state.settings`; attributes of the set-up and the diagnostics | Veros changes none, but users do. Scalars are saved only if they differ from set-up, or `--restart-from` would bring back the old `runlen`. |
| The cached linear solver | A function of the grid. It is built in set-up, or in step 0 for the surface pressure, and every process repeats both. |
| The cached communicator along x | Split in set-up by the overturning diagnostic, even if that is off. The one along y has the same cache key on rank 0, so by the source it cannot work under MPI either. |
| `state._variables` | A routine with `dist_safe=False` swaps it, and gathers outside its `try`. A rollback there leaves the temporary container in place, so a restore resets it. A test blocks a rank at that point. |
| Timers | They affect no result. |

Two experiments checked the list.

- A walk over everything reachable from the set-up and from Veros's modules (7,500 values, closures
  included), before and after 22 steps with each solver and IDEMIX on, found changes only in the variables,
  the diagnostics' variables, the timers and the logger.
- Veros allocates halos with `empty`, and sends them. With those arrays filled with 0 or with 77, all
  variables and files were equal: ACC on 4 ranks, and the tests' basin on 3, 4 and 6 ranks and from a restart
  file. No uninitialised value reaches the state, so shadows' digests can be trusted.

An attribute that a checkpoint cannot hold could have been treated as a constant. A `set` or a `deque` that
steps change would then give a wrong result in silence, so it is an error until the class declares it.

## Step time

The first measurement alternated whole runs with default options, on 2 x 2 ranks and 8 cores. It missed
the target of 1.05:

| Case | Ratios of the mean step |
|---|---|
| ACC with output, 300 steps, before the fix of `shape` | 0.95, 1.09, 1.09 |
| ACC without output, 300 steps | 0.95, 1.13, 1.15 |
| ACC refined 4 times, 60 steps | 1.12, 1.21, 1.34 |

A step makes about 100 calls with a median of 0.03 to 0.07 ms under either transport, so message cost
could not explain a gap that grew with the grid. The guesses:

| Guess | Finding |
|---|---|
| More page faults in a forked rank | Wrong: under 1,400 a step in both |
| Slower arithmetic in a rank | Wrong: one rank beside plain Python gave 1.11, 0.82 and 0.90 |
| A rank sleeps after 10 ms, and MPICH never does | At most a small part; see below |
| The machine | A rank's CPU time for the same step varied from 330 to 740 ms on the shared machine, and from 240 to 360 ms on a quiet one |

Six rounds of 17 timed steps on the refined grid, without output, on the quiet machine:

| Variant | Mean step in ms (range) | Mean step less the busiest rank's CPU time |
|---|---|---|
| MPICH | 324 (289 to 352) | 17 |
| Defaults: the first upload and the rehearsal fall into these steps | 369 (342 to 407) | 54 |
| No spare | 353 (315 to 395) | 24 |
| No spare, and a waiting rank never sleeps | 337 (288 to 370) | 18 |

Never sleeping may gain 2%, but the last column's single values overlap (10 to 33, against 9 to 34), and
switching the policy every two steps within one run showed nothing (649 against 651 ms). The transport
was left as it is. The rehearsal ended at step 9 in the run that was traced, so it does not explain all of the
first table; the rest was not isolated from the drift.

To cancel the drift, the benchmark can keep both jobs alive and alternate them every few steps. That
would hide an effect that needs many consecutive steps to build up, and it has no spare.
[The manual](performance-of-the-releases.md#veros) has those figures. On 4 cores of the shared machine the three cases with
2 x 2 ranks gave 1.00 to 1.03, 1.01 to 1.05, and 1.03 to 1.06. Against plain Veros with parallel HDF5, the
fairest peer for output, ACC gave 1.00, 1.02 and 1.05 there.

## Start-up

A rank spent 2.2 s on imports where no bytecode was cached, and 0.8 s with it. `scipy.ndimage`,
`scipy.sparse.linalg` and h5py were 0.45 s of the latter, so agents preload the first two. h5py is not
preloaded, because a build for parallel HDF5 links a native MPI library.
