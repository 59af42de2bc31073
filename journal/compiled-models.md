# Compiled models

## Problem

Most ocean models are Fortran on a real MPI library. Their processes cannot join a new world, so they
must be launched again after any move. They should still get the commit rule, peer copies, store level
and output handling of Python ranks, from the same code. The targets are half of SCR's figures on 4 nodes
x 2 ranks x 128 MiB: 5.75 copies of wall time per checkpoint, and 23.5 from a kill to the next step.

## Where the relaunch lives

| Option | Result |
|---|---|
| A relaunch-only coordinator, as in `benchmarks/designs` | Not built. It needs its own recovery, takeover and transfer rules, and a matching of hosts to the copies that they hold. |
| A Python driver per rank, with the model as its child | Chosen. A load kills and restores the child, and a new generation or route starts another one. Survivors keep their groups, so their pieces are local. The protocol gained one sampled field and one message text. |

A model's failure was first to be a rank crash. But MPI aborts the peers too, the watchdog counts one
attempt per failed group, and three groups would have ended the job at the first crash. The agent now
reports its own links as broken, which gives one rollback, and counts the attempts itself.

A cut can be cancelled after only some agents have seen it. Python ranks capture alone, so that is
harmless for them. A collective restart write would hang. So the drivers vote on each cut when its
request arrives, which is usually a step before they need the result.

## The marker race

A model may change its files right after it prints the marker.

| Option | Result |
|---|---|
| Read the marker, then copy or send SIGSTOP | Races. |
| A pseudo-terminal | Not built: it delivers its input from a kernel work queue, after the write has returned. |
| ptrace, or a seccomp listener | Not built: ptrace excludes debuggers, and a filter cannot be removed from the model's children. |
| `O_ASYNC` on the pipe, with `F_SETSIG` set to SIGSTOP | Chosen. The signal is pending when the write returns. It costs 0.36 ms per printed line on a busy machine. |

The first Fortran fault test then lost history records, although `GFORTRAN_UNBUFFERED_ALL` was set: that
variable does not cover unformatted stream files. `GFORTRAN_UNFORMATTED_BUFFER_SIZE=1` does. C streams have
no such switch, so the driver reads glibc's stream list in the stopped process and refuses unflushed data.
Other buffers remain the model's duty.

The restart files of this mode stay in the working directory, and so in the page cache of the node's
disk. A link to a memory directory would not work for models that write them beside their history.

## Cost of a checkpoint

Four processes, 128 MiB each, in copies into pre-faulted memory. Measured on a shared VM.

| Directory | Write | Read into the piece | Delete | Sum |
|---|---|---|---|---|
| `/dev/shm`, a new file | 2.4 to 3.0 | 1.5 to 2.0 | 0.6 to 0.8 | 4.5 to 5.8 |
| `/dev/shm`, overwritten in place | 1.6 to 2.3 | 1.5 to 2.0 | 0 | 3.2 to 4.4 |
| `/dev/shm`, read through a populated mapping | | 1.9 to 2.3 | | |
| Private tmpfs, `huge=within_size` | 1.3 | 1.1 | 0.05 | 2.5 |
| Private tmpfs, `huge=always` | 1.1 | 1.1 | 0.02 | 2.2 |

In the whole job, on an idle machine, a checkpoint added 5.0 to 7.0 copies with `/dev/shm` and 4.0 to 4.8
with the private tmpfs ([figures](performance-of-the-releases.md#compiled-models)). Overwriting in place needs models that do
not truncate, and mixes two steps for one that appends. `huge=always` took 4 GB for 2,000 files of one
byte. `within_size` is the default.

The files were first deleted right after their capture. Ranks then blocked for 2.2 to 16 copies, with a
median of 8. Deleting them just before the next write gave 1.2 to 2.8. The likely cause is that the VM
returns idle pages to its host.

## Recovery

`MPI_Init` took 89 to 124 ms. Without hwloc's x86 back end it takes 52 to 82 ms, in three alternating runs.
The rest of a recovery is the fetch, the load, the model's
read into fresh memory and one step. Launching the model before the load ends would hide `MPI_Init`, but a
model may open its history files before it asks for its restart, so that was not built.

In one of three runs on an idle machine every phase of every recovery took about twice as long as in the
other two. The cause was not found. In a profile of a slow recovery on a shared machine, the model's own
read into fresh memory took 435 to 829 ms.

## Faults found by other libraries

MPICH 3.4 shuts its PMI socket down at the end, which made the driver spin on it and miss the exit. MPICH 5
leaves a 2 MB segment per node in `/dev/shm` unless it finalises. The driver unlinks it at the first step, so
only a node that is killed during a model's start-up leaks one.

Eight jobs of 40 to 45 s, on 3 nodes, took 24 to 32 random faults each: reclaims, kills, pauses, partitions, and
store and capacity outages. They ran C and Fortran, each with the client and with markers, and parallel
h5py. All ended with the files of a run under `mpiexec`.
