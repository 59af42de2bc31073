# The cut of a sandbox

## Problem

A checkpoint of process trees, MPI messages and one shared file system must be one consistent cut. The probe of images on FUSE showed
that this takes two barriers: without the first, 4 of 4 runs lost appends, and without the second, 4 of 4 repeated some. It had no MPI,
no agent, no cancellation, and never replaced one group while the others ran. Those parts are decided here.

## Why it is behind `--sandbox`

The path lacks `job.run`'s named steps, `export`, `verify`, `--restart-from`, the migration of stored jobs, and core binding. It becomes the
default when it has them. Until then the option is hidden, so that nobody stores a job in a format that may change.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where do the ranks vote on a boundary? | In every collective's own header, as planned. A separate barrier after each collective (measured in the data plane's probe: 19 to 32% of the step time). Only while a cut is pending. | Only while a cut is pending, through the agents. A broadcast or a reduction does not tell every rank a sum, so a header cannot carry the vote of all collectives. The engine saves pending requests and unexpected messages, so a boundary need not be quiet, and there is nothing to vote on in advance. A rank compares one shared word for each collective. |
| Who decides the barriers? | The coordinator, with new phases in the protocol. Group 0's agent, with the existing fences. | The fences. The protocol stays as it is, and sees a sandbox as an instance with an empty set-up. The price: the simulator does not cover the barriers, and each answer has a value for every group. |
| Can the second barrier go? | Tag each file request with its sender's last cut, and let a server defer later ones. | Kept. A cancelled cut would need its own rule for the tags, and the gain is one round trip. |
| What does a cancellation do? | Withdraw from the barrier. Just leave. | Just leave. A group reports a capture only if it saw the last barrier pass while it was frozen. A commit needs all reports, so every snapshot lay within every group's freeze. |
| The same checkpoint id a second time | The protocol can cancel a cut on one node and order it again. That group would pass all barriers on its old entries. | Each try has a nonce. A group that finds another one in its own entry reports a missed cut, and the coordinator starts a new attempt. Found by reading; never observed. |
| A rollback in place | Keep the namespaces and the file server. | Every load starts a new incarnation. One code path serves a rollback, a takeover and a resume. |
| Does a restore need peers? | Restore the processes when the instance resumes, and peers are reachable. | No. The snapshot holds what the image refers to. Otherwise a failed restore would show only after the route has changed, and survivors could not restore during the lost node's transfer. |
| When has a group ended? | When its ranks have exited. | When all groups' ranks have, and no background process is left. The coordinator cuts without a pause once one group reports its end, and rank 0 may post-process for an hour. |
| Lines of standard output | Markers for each step, as in the other modes. Hold lines back until their commit. A count for each rank. | A count. A marker needs a system call in each collective, and held lines would arrive minutes late. It is exact only if the repeated work prints as many lines. |

## Results

Measured on one machine with a load of 70 to 100, so there are no times. Two groups of two ranks, through one reclaim and one kill, with a
checkpoint every 2 s, against `mpiexec` with MPICH's pinned algorithms:

| Model | Result |
|---|---|
| MITgcm, `tutorial_baroclinic_gyre`, 600 time steps | 884 of 888 files are equal. The four `STDOUT` files have timers and the processor's name. |
| MOM6, `tc2` | The files differ only in `CPU_stats` and the log, which have timers. |
| ROMS, `upwelling`, 288 time steps, also through a resume | Its four NetCDF files differ only in the time of day of their `history` attribute. |
| FESOM2, the pi mesh, one day, two groups of one rank | 41 of 44 files are equal. `fesom.stats` has timers. The two `t_tracer` restarts were not examined; the probe of files found two binary restarts to differ between plain runs. |

An mpi4py program on three groups of two ranks, with a checkpoint every 0.7 s, ran through two random traces of reclaims with notices of 1 to 10 s,
kills, pauses and partitions, some of them during a snapshot, a commit or a restore. With 11 takeovers and 20 rollbacks in all, its files and its lines
equalled `mpiexec`'s, and `tideover check` found no violation.

An independent tester (a language model) ran seven new programs in Fortran, C and Python through a reclaim, a kill and a resume. All files were exact.
One line was printed again by a resume, after a stop during a relaunch. In five of the nine scenarios the kill preceded the first commit, so they tested little.

Measured once on the mpi4py program, as proportional set sizes: the keeper has 13 MiB, the file server 15 and the supervisor 19. With the agent and
the fork server of the other modes, a node is above the target of 60 MiB.

`tests/supervisor` runs the real mpi4py with a writer thread and a child process, a program with pending requests and no step at all,
and a wrapper script that post-processes after the other group has exited.

## What failed

- ROMS is exact but slow after a restore. Measured once, at a load of 7 to 15: it did not finish in 100 s, where `mpiexec` had taken 11 s. Its ranks
  were in ptrace stops, about 3,700 times a second each, and each supervisor used 60% of a core. A restored process has its calls for CPU
  times and file identities trapped, so that they never go back; ROMS's timers are the probable source. The tracer must leave that path.
- The first test of a cut without a boundary left rank 0 in its own code with an `Isend` of 800 KB. No cut succeeded for 90 s: only a
  rank's own engine moves its bytes. The test now polls with `Iprobe`. A cut at any instant needs the supervisor to drain the links of parked ranks.
- The reference runs were at first over ten times too slow (MOM6: more than 100 s, then 5 s), because they had
  `MPIR_CVAR_ENABLE_HEAVY_YIELD`, which the test suite sets.
