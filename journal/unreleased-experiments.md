# Experiments that are not in the product

Commit `28aaeeb` tried several designs for speed, with a new package layout. It failed in CI
([K41](bugs/bug-k41-import-observer.md)), had five regressions, and was not merged, so it is not in this repository. **None of these designs is in the product,** and
none of these figures describes it. Most were measured on a loaded machine.

| Design | Measured |
|---|---|
| A takeover that holds only the departing node and its peers, with no checkpoint | 10 of 10 reclaims were live, 3 of them partly. A reclaim cost 0.5 transfer times, and a burst 2.3 to 5.4. The scaled lab lost 6.2 to 8.6%, with communication uncertain by 4 to 12 points. |
| Ranks move a checkpoint's copies in their communication waits | A checkpoint added 1.6 to 1.8 copy times with the stencil's own waits, and 3.3 to 3.7 at full speed. |
| A compiled model calls the engine in its own process | MITgcm's step took 0.94 to 1.03 of MPICH's on one node. |
| Further work on the engine | Over MPICH: stencil 0.95 (+-0.10), solver 0.84, small solver 0.62, Veros 1.15 to 1.24, `Barrier` 1.6. |
| Batches in the comparison of variables outside the state | `save` took 11 ms instead of 77 to 93 for 40,000 constant objects. |
| The file monitor also filters `stat` | `access` from C took 109 to 132 us instead of 2. |
| A rehearsal after every stop-and-copy | Projected: 0.13 to 0.28% of five days. |

Its regressions against `bf84b0a`: a checkpoint through the client added 9.8 copy times instead of 5.0, and one of a stencil without `job.discard` 5.0 instead of 3.5; the worst
reclaim cost 3.2 transfer times instead of 2.2; the zero-copy pause was 4.4 ms instead of 1.7; and MITgcm started in 5 s, where `mpiexec` takes 0.5.

Its checks also found wrong results that the product shares. Those that are fixed have their own files here, and the others are in the
README's known issues.
