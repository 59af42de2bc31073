# Nonblocking collectives and derived datatypes

Times are medians in microseconds of three alternating runs of `python -m benchmarks.communication`, with 3 ranks
in one group on 3 cores of a loaded machine. Differences under 30% are noise.

## Nonblocking collectives

| Option | Outcome |
|---|---|
| Run the blocking call at the start, or at the wait | Deadlocks on valid programs, such as consensus with `Ibarrier`. |
| Write every algorithm as a generator | Adds a generator to each blocking call, or a second copy of each algorithm. Not built. |
| Run the blocking method on a greenlet that the endpoint resumes | Chosen. All 17 collectives, in both forms, take about 70 lines. |

The blocking path gains one test of an empty list per poll. `Iallreduce` with `Wait` takes 38, against 11 for
`Allreduce` and 7 under MPICH. The result is logged at the wait, since tasks end in an order that depends on
timing. A persistent collective gets its own context, because ranks may start them in any order.

## Derived datatypes

A message is packed into a staging buffer, so the transport and the logs know only bytes. Vectors and subarrays are
one strided NumPy copy. Indexed and struct types use an array of offsets.

| Change | Workload | Before | After | MPICH |
|---|---|---|---|---|
| Cache the array shapes per datatype and count; a short path for `[array, count, datatype]` | three faces of a 16^3 cube | 96 | 48 | 15 |
| The same | three faces of a 128^3 cube | 609 | 365 | 675 to 980 |
| The short path alone | `Allreduce` with `MAXLOC` | 43 | 30 | 8 |
| Do not pack the receive blocks first | `Alltoallw` of 32 MB | 11,100 | 8,960 | 4,750 to 6,270 |
| No labels where every block goes directly | `Alltoall` of 8 bytes | 61 | 24 | 7 |

The existing paths did not change measurably. Five alternating runs, before and after all of this:

| Workload | One group, before | After | Three groups, before | After |
|---|---|---|---|---|
| 8-byte round trip | 8.0 (7.7-8.8) | 7.3 (5.7-8.3) | 19.6 (15.9-23.7) | 23.2 (17.5-26.9) |
| `Allreduce`, 8 bytes | 13.0 (10.9-13.5) | 11.3 (8.5-12.3) | 37.0 (30.4-37.2) | 40.5 (33.0-43.9) |
| Solver, 17 ms | 24,930 (24,560-26,210) | 24,710 (24,250-26,900) | 37,990 (33,470-40,380) | 36,870 (34,530-42,460) |

Creating a communicator became slower, by 4 for `Dup` and 17 for `Split` on one rank.

## Checks

- 300 generated programs of 10 steps, on 2 and on 5 ranks, gave MPICH's bytes. Set `GENERATED_PROGRAM_COUNT` to repeat that.
- Nine generated programs went through two live takeovers and a rollback (`GENERATED_PROGRAM_SEED`).
- The collective and point-to-point modules of mpi4py 4.1.2's own tests were run against this implementation once, on NumPy
  buffers. They found that calling an operation on lists returned a pickle, and that `recv` of an empty message failed. The
  remaining failures concern unsupported calls, exception types, warnings, pickling and the copy constructors of requests.
