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

STEPTIME

## Start-up

A rank spent 2.2 s on imports where no bytecode was cached, and 0.8 s with it. `scipy.ndimage`,
`scipy.sparse.linalg` and h5py were 0.45 s of the latter, so agents preload the first two. h5py is not
preloaded, because a build for parallel HDF5 links a native MPI library.
