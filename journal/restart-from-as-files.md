# `--restart-from` is a first commit that has only files

## Problem

The release copied pieces, and restored variables, caches and native memory into a changed program. Seven known wrong results came from
its guesses (TOOL-19, 20, 22, 23, OPS-6, OUT-4, PY-40).

## Options

| Option | Result |
|---|---|
| Restore the image with a later end | Exact, but set-up has used the old end, and no code can change. |
| The supervisor swaps the file tables at `job.run` | A new phase of the protocol, which every fault would have to pass. |
| The states and the source's tree are files of a first commit, and `job.run` moves them | Chosen. A fault during the import is an ordinary rollback. |

A file that set-up has created is overwritten in place, so that descriptors and mappings stay valid. Any other is renamed, and keeps its chunks.
One node copies the chunks. The release shared that among all nodes, which a large output will need again.

Whatever else the steps have changed is refused by name. The walk that finds it cannot see native state.

## What failed

- A message that is sent in one step and received in the next was lost at the import. Images permit that now, so the saved MPI state is checked.
- The first commit recorded the launch directory, so a corrected script or input stopped the resume (TOOL-19). It is now recorded at each launch.
- Both examples were refused for their halo buffers. Those are now in the state, where they cost nothing.
- Veros writes `runlen` into each file. Replacing that text gave other bytes when an HDF5 heap was full (OPS-6), so new jobs omit it.

## MPI for plain `python`

Depending on the `mpich` wheel would put an `mpiexec` on the path, and mpi4py would prefer its library to the cluster's. Instead
`tideover.init()` falls back to tideover's own library, with a small server process. The README's program with 1,000 steps then takes 1.2 s
(measured once). An import of mpi4py or Veros ahead of that call still fails on such a machine.

## An independent test

An independent tester (a language model) found extensions that exited with 0 and differed from a longer run: the pointers of an MPI file, a
window's memory, an open SQLite transaction, and pyplot's current figure. The walk had treated MPI's objects as constants, and any descriptor
as a position. All are now refused. Two correct programs, with a lazy xarray input and with zarr, were refused for caches, and now pass.
