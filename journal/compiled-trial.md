# A trial of compiled models

## Problem

`--exec` had been tested only with the models that were written along with it. This trial wrote other
models from `README.md` and `docs/compiled.md`, and held their runs against each promise.

## Method

| Model | Content |
|---|---|
| Fortran | One rank with about 100 times the rows of the others; allreduce, reduce and scan of a chaotic field; an unformatted and a formatted history file that stay open; two restart files, each written in place with two opens |
| C | One rank with about 100 times the particles; a 48 KB allreduce, reduce-scatter, exscan, a nonblocking allreduce and a split communicator; a stdio history; a restart file written in place with three opens; defects selected by a variable |
| Python | Real mpi4py, with a history and a restart file in parallel HDF5 |
| C++ | A few lines, with one file habit per variant |

The client added 7 lines or fewer. The Fortran and C models ran with the client and with markers, on
MPICH 5.0.2, three or four jobs at a time on 3 cores. The reference was a run under `mpiexec` with the
documented variables; for the Python model, a run without faults. All output files were compared with it,
and `tideover check` ran after every job of the first three models.

## Promises

Every job in this table ended with identical files, and `check` found no broken promise.

| Promise | Faults | Observed |
|---|---|---|
| P4 | 6 reclaims, with both models in both modes; 20 with the C model in both modes | No rollback. In the longer jobs the model's own log, outside the working directory, had each of 4,000 steps once. |
| P4, P6 | 3 of 4 nodes warned with no capacity for 16 s, then all nodes warned | A pause and 9 takeovers, with no rollback |
| P1, P2 | Kills at `snapshot`, `restore`, `commit`, `store_flush`, `final_output`, and both ends of a `takeover` | 4 rollbacks, 2 revocations and a relaunch at the last step per job. The models, which compare the steps of their restart files, found no mixture. |
| P6 | Pauses, partitions of rank 0 and of the coordinator, a reclaim and a kill during store outages | The jobs went on alone. |
| P6 | Separate agents: a notice, SIGKILL to the coordinator's agent only, to a node, a 7 s pause, then the loss of all | New agents resumed the job. |
| P6 | Ctrl-C, `stop`, `checkpoint` and SIGKILL, `drain`, SIGTERM | The same command resumed each time. |
| P3 | Four traces of 20 random faults, on 6 x 1 and 2 x 3 ranks, also with 3 replicas | Two jobs reached the trial's time limit while they made progress, were ended, and finished on a resume. |
| P3 | Parallel HDF5: a reclaim, kills and a partition of rank 0, and total loss | |
| P2, P3 | Once: exit 0 on one rank or all, `MPI_Abort` with 0, a hang, a crash or exit 0 inside a restart write, a crash after the last step | One rollback or relaunch. An exit or crash in every attempt failed the job after three. |
| P2 | The restart file is truncated and rewritten right after each marker | |

Open MPI was refused before the start, and at its first step when a script hid it. Fourteen mistaken or
unusual command lines either ran or gave an error, which was indirect only for `mpiexec` inside a script.

## What failed

The fault traces found nothing. Every defect came from a habit of a model or of its wrapper, and most were
predicted by reading the driver for what it cannot see.

| Habit | Result | Fix |
|---|---|---|
| A history file is created at start-up, and opened, appended to and closed in each step | Exit code 0, without the records before the last takeover. Only open files were checked. | All output files are classified as appended or rewritten from their tails at the checkpoints. |
| A progress file stays open and is rewound | The first reclaim stopped the job. | The same |
| `model \| filter` in a wrapper, with markers | The filter's write stopped the model steps too late, and the history had duplicates. A first attempt with `tee` gave identical files; a 20 ms delay showed it. | Standard output must be the driver's pipe. |
| An initial restart file above 1 MiB is an `--input`, and is overwritten in place | The model wrote through the link to the user's file, and the job could not be resumed. | Inputs that match `--restart-files` are copied. A change of a linked input stops the job. |
| An unflushed C++ `ofstream` | Exit code 0 with lost records, in both modes | The driver finds the `filebuf` in the model's memory, and refuses. |
| A C stream in a Fortran model (from reading, not run) | Not flushed by the module | It calls `fflush`. |

The first classification compared only checkpoints. A job's first reclaim usually precedes its second
checkpoint, so the progress file was still refused. The tails are now also read at the job's first boundary.

The guide did not say that standard input is empty, how to create directories, or that a gathered restart
file needs `--shared-directory`. A refused resume advised `--restart-from`, which `--exec` lacks.

The 20 reclaims, the kills at each phase, the random traces, the models' defects, the habits above and two
of the agent runs ran after the last fix.

## Open NetCDF files and large inputs

The trial left two ways to lose data under default settings.

**An open NetCDF or HDF5 file.** The driver cannot see these libraries' buffers, so it now refuses any such
file that is open for writing. `--flushed-files` exempts a file that the model syncs. The measurement used
`tests/compiled/models/netcdf_history.py` with the client: 25 records, a crash at step 20 and a restart from step 17 or 18.

| Format | With `sync` in each step | Without, and wrongly declared as flushed |
|---|---|---|
| Classic | The same bytes as without the crash | Exit code 0 with 8 records |
| NetCDF-4 | The same bytes as without the crash | Exit code 0 with 7 records |

The last column is what the default used to do.

**A linked input that `--restart-files` does not match** was already modified when the job stopped. Now an input
is linked only if the user cannot write to it. The cost is one copy per rank and launch: 0.51 to 0.63 s per GiB
in three copies from the page cache on ext4, and the disk space. Two options were not built. Removing the original's
write permission changes the user's file and does not restrict root. A read-only bind mount needs user
namespaces, which most containers forbid.

## A model that dies at a boundary

A test that kills the model hung once. The driver handles the first ready event of each `select`, and the
dead process's descriptor stayed ready, so the agent's requests were never read. The descriptor is now
unregistered at the exit.

## A review of the caveats

A later review took each caveat of the guide that could hide a wrong result.

| Case | Before | Now |
|---|---|---|
| Exit code 0 after the last step and before the last write, as from Fortran's `stop` or a wrapper that hides a crash | The job finished. | PMI's `finalize` is required, and the model is relaunched without it. The trial had dropped this, because MPICH 5 does not send it for `MPI_Finalize` followed by `_exit`, and sends nothing else in that call. Such a model now needs `--ignore-divergence`. |
| A history file that is recreated for its first record after a restart, later than the first boundary | Classified as rewritten | The first change after a restart is judged, whenever it comes. |
| A history file that was empty at the first boundary | Its first growth was not counted. | It counts as an append. |
| A wrapper script with `rm -f history*` | Earlier files were lost. | Missing files are listed during `MPI_Init`. A list at the first boundary would include the model's own deletions. |
| An open Python file with markers, or a gzip stream in either mode | Buffered data was lost. | Every open file must be a C stream, flushed by the client, or gfortran's. |
| An `--input` or the executable is edited, and the model crashes | The rollback started no new driver, so nothing compared the identity. | The driver registers with the file monitor of Python ranks. |
| An input that is read by its absolute path or through a link | Not checked | The same. The monitor follows links out of the working directory. |
| A step leaves `gzip` or an executor's task in the background | A relaunch lost its file. | The driver adopts orphans, waits for them at a checkpoint and kills them at a rollback. The Python client waits for threads. |
| Markers on rank 0 only; a gathered restart file with no shared directory | No message before `--step-timeout` | A message after 10 s. It is no error: a rank may run many steps ahead of a distant one, and rank 0 may scatter its file. |
| A node is killed during a start-up | MPICH's segment and the agent's directories stayed. | `xargs rm` waits on a pipe in another session. MPICH 5 creates its segment after its last PMI request, so the first version missed it. Its name is now derived from the FNV-1a hash of the key-value space's name. |

The monitor first added about 150 ms to the 400 ms from a rollback's end to the next step, with two ranks per node
(medians of three alternating runs on a busy machine). hwloc makes 1,136 of the 1,450 opens of a start-up, all with the directory
descriptor -1, which the filter now lets pass. With that and the monitor's single dispatcher thread, `MPI_Init` of four ranks
takes 105 to 142 ms. It took 684 to 798 ms before both, and takes 41 to 71 ms without the monitor.

## Not fixed

- A false `--flushed-files` declaration. A classic file's record count shows it once the library's buffer overflows, but a
  NetCDF-4 file stayed at 6,144 bytes with a consistent superblock through 25 unflushed records of 800 KB. A flush by the client
  would make the file's bytes depend on the times of the checkpoints.
- A closed file with one record, which a restart replaces with another single record, looks like a progress file.
- A file that is only tested for existence, and never opened, is not seen.
