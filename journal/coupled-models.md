# GROMACS and a coupled model

An independent tester (a language model) compared two programs with `mpiexec`, at commits `141947b2` and `d85a86b1`. Those differ only in
`verify/result.py` below `src/`. All results are measured, one run each, on 3 cores of a machine with a load near 190. The times mean nothing.

## Programs

**GROMACS 2026.3** is conda-forge's `mpi_openmpi_cuda` build, installed with `CONDA_OVERRIDE_CUDA=12.9` and run without a GPU. The input is 884 SPC/E waters
from `gmx_mpi solvate -cs spc216 -box 3 3 3`, with PME and a seeded thermostat.

```sh
export OMP_NUM_THREADS=2 OMP_WAIT_POLICY=passive
tideover run -n 6 --nodes 2 --checkpoint-interval 3s \
    gmx_mpi mdrun -deffnm md -npme 2 -ntomp 2 -reprod -dlb no -notunepme -pin off -cpt 0.1 -nsteps 15000
```

Two runs of 5,000 steps under `mpiexec` agree in `md.trr`, `md.xtc`, `md.edr` and `md.gro`, and differ in `md.cpt`. The comparisons use those four files.

**The coupled model** was written for this test, and links MPICH with the pinned reductions. It has a chaotic Fortran ocean, an ice model in C, and an I/O server
in mpi4py. They are joined by three intercommunicators, with `Bcast` and `Allreduce` across them. The ocean reads standard input and writes with MPI-IO. The
server receives from `ANY_SOURCE`, and keeps a `TemporaryFile` and a `TemporaryDirectory` for the whole run. It creates a `NamedTemporaryFile` for each record.

```sh
tideover run --ranks-per-node 3 --checkpoint-interval 3s \
    -n 4 ./ocean : -n 2 -wdir $PWD/ice $PWD/ice/ice : -n 1 -wdir $PWD/io python ../server.py < steps.txt
```

## Results

The *standard faults* are SIGTERM to two agents, SIGKILL to one, and `tideover stop`, each after a new commit. The resume has another `TMPDIR`, and the first
one is deleted. Both programs' summaries show 2 takeovers, 1 rollback and `stopped`, and then `finished`. `tideover check` finds all promises kept.

| Program | Faults | Against `mpiexec` |
|---|---|---|
| GROMACS, 5,000 steps | None | Identical |
| GROMACS, 15,000 steps | Standard | Identical |
| GROMACS, 15,000 steps, 3 nodes | A trace: a reclaim, a silent kill, the coordinator in a commit, a node with its replica. 1 takeover and 3 rollbacks; a kill of `restore_source` matched no node. | Identical |
| Coupled, 400 steps | Standard | 89 files and standard output identical |
| Coupled, 2,000 steps, relative `-wdir` | SIGKILL to an ocean rank 4 times, with two checkpoints after each; 4 rollbacks | 409 files and standard output identical |

A wrong guess: Open MPI's order of reductions was expected to change GROMACS's bits. It did not with 4 particle ranks, which shows nothing for other counts.

## A step that never ends

Neither program makes a blocking collective of all ranks in its time loop. The step stays at 71 for GROMACS, and at 0 for the coupled model. The first test driver
waited for a higher `committed_step`, and so missed most of its faults; `seconds_at_risk` shows a new commit. Checkpoints and recovery need no steps, but these do:

| Feature | Observation | State |
|---|---|---|
| `verify` | `SAFE` for GROMACS, with the faults at steps 15, 31 and 54 of 78. All were in the set-up, and none in the time loop. | Open. Faults that follow the clock within a dominant step would cover it. |
| `status`, `--notify-command` | For the healthy coupled model, `status` said that "a rank is slow or hung", and the command ran in mid-run. | The text now names the other cause. The event is still sent. |
| `--step-timeout 10s` | A healthy GROMACS job fails after 3 attempts, with "made no progress in step 71". | Open. It is off by default, and unusable for such a program. |

From the source only, not reproduced: `Failures._retry` resets its count after a failure that is no crash only when the step advances. Three of those under
one coordinator, such as "the bytes in flight between the ranks do not arrive", would stop such a job however far apart they are.

A count of completed messages would measure progress without steps.
