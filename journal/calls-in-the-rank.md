# Queries and short-lived objects in the rank

All figures are measured, on 3 cores of a shared machine with a load of 30 to 130, so counts are more reliable than times.

## Problem

NWChem took 50 times as long as under `mpiexec` ([USER-7](bugs/bug-user-7-slow-queries.md)). The cache of queries had only keys of three integers, so it excluded arrays,
strings, and every call that returns a new handle. The limit is no request at all in a step. MPICH needs 0.05 to 0.6 microseconds for these calls.

| Program, 2 ranks | Requests of rank 0, before | The largest | After |
|---|---|---|---|
| NWChem, the DFT energy of water | 32,657 | 29,600 on groups, 2,500 on vector types | 333 |
| dolfinx, 30 steps of the heat equation | 7,761 | 2,500 on groups, 2,700 on datatypes | 1,509, of which 446 MPI-IO |
| LAMMPS with PPPM | Not counted | | 85 |
| petsc4py, 20 new solvers | Not counted | | 2,276, of which 925 plans |

The last column precedes the shared plans. A request costs the supervisor 60 to 130 microseconds, and the rank about 150.

## Options

| Option | Verdict |
|---|---|
| A native routine for each query | It repeats a hundred handlers. Built only where inputs rarely repeat: ranks of groups and grids, `Pack_size`, `Win_post` and `Win_start`. A loop of `Cart_coords` over 3,072 ranks would otherwise miss each time. |
| **Memos with the inputs of the table of routines as their key** | Chosen. The engine serializes and hashes the key, so the supervisor only copies it. A handler's dependencies are its handles, which `get_object` collects. |
| One counted handle for all equal groups, or datatypes that are never freed | Not built. A datatype has a name and attributes, and use after a free would go unreported. |
| The rank answers at once, and the supervisor replays a log | Not built. One supervisor would still run every handler of 48 ranks. |
| The rank allocates handles, and memos have values in their place | Not built. The free lists would have two owners, and a child process queries while its parent runs. |
| **A pool of freed objects** | Chosen. A freed object keeps its handle and its memos. One word in the arena has its state, and a constructor's memo is guarded by the states of the equal objects. |

The pool is in the saved tables, and changes only on a miss, by a rule that reads no cache. So handles are the same with and without cuts, which a test checks.
An object leaves the pool when it gets a name or an attribute, and the oldest leaves beyond 4 MiB.

## Each change's gain

`python -m benchmarks.object_calls`, in microseconds, 2 ranks, three alternating runs. A rank that lost its core gave the outliers.

| Sequence | MPICH | `bba3f8ca` | Now | By |
|---|---|---|---|---|
| `Comm_group`, size, translation, free | 0.04 to 0.06 | 700 to 1,320 | 0.15 to 0.23 | Memos, the pool |
| `Cart_coords` and `Cart_rank` | 0.05 | 440 to 1,050 | 0.07 to 0.11 | Native routines |
| A vector type's life, with 8 values | 0.35 to 0.56 | 950, 1,010, 15,100 | 0.31 to 0.58 | The pool |
| The same with ever new values | 0.6 | 750 to 940 | 870, 930, 1,610 | 2 requests instead of 4, but each does more |
| `Comm_dup` and free | 7 to 10 | 300 to 370, without a barrier | 490, 510, 4,730 | With the barrier it took 1,100 and 4 requests, and now takes 2: a stage's scratch memory comes with its reply, and a last barrier needs no further stage. |
| The same with rank, size and two collectives | 8 to 11 | 1,680 to 1,800 | 560 to 1,060 | Equal communicators share their plans |

NWChem's own time was 7.7, 10.0 and 44.0 s with `bba3f8ca`, 0.9, 1.0 and 1.4 s now, and 0.4, 0.2 and 1.2 s under `mpiexec`. One of the three energies differed by 3e-10,
which looked like a bug. Under `mpiexec`, 1 of 14 runs gives the same other value: NWChem distributes its work dynamically.

## Costs, and what stands in the way

- A rank that creates ever new objects costs its supervisor up to about 6 MiB, and is no faster than before.
- Communicators, attributes and infos still change in the supervisor. With 48 ranks on those 3 cores, a `Comm_dup` with its free takes about 24 ms, and `Comm_set_attr` 4.6.
  The profile is flat: a third is the interpreted heap, and the rest decoding and system calls. A pool of communicators would need native contexts and callbacks of attributes.
  The programs above create 10 to 180 communicators in a run, so it was not built.
