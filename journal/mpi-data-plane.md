# MPI's data plane in the rank

## Problem

Forwarding each call to an interpreter made ocean models 2 to 6 times as slow as under `mpiexec`. The engine had to move into the rank, stay out of images,
and be replaceable while requests are pending.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| How the code gets into the rank | The supervisor relocates the library into the arena, and the client resolves about 30 imports | `dlopen` puts the engine into the loader's lists, which are in the image. |
| How a parked thread finds a new engine | The supervisor writes two words of the client with `process_vm_writev` | A shared page is not in the image. A socket would be open at the freeze. |
| How a parked thread wakes | It polls every 0.5 ms | Another process cannot wake a private futex. |
| How routines are identified | By the address of their name, with a cached route | Numbers would be one more stored table. |
| Where a handler keeps its state between stages | In the rank's heap | Generators in the supervisor cannot be saved. |
| Queries | One cache of outputs by inputs, which handlers fill and invalidate | A native routine for each would repeat the handlers. |
| The saved state | Explicit structures, with regions that are relocated | A dump of the arena would tie a job to one engine. |
| MPICH's order | Its algorithms as plans. Integer operations use the plans that follow the nodes, since their bits are equal | Plans with MPICH's order that follow the nodes are speed work. |

The supervisor builds and restores an engine by running the native functions as Python on the shared arena, so there is one allocator and one `create_request`.
The plans no longer use numpy, whose threads would take process ids in the sandbox. Replies and notices have separate sockets: with one, the engine
could allocate for a new connection while the supervisor allocated for a reply.

## Wrong guesses

- `dlsym(RTLD_NEXT)` finds nothing if libc precedes the client, as with `import h5py` before mpi4py. A handle of `libpthread.so.0` works in any order.
- `MPI_Ireduce_scatter_block` was assumed to change its algorithm at 512 KiB like the other three forms. MPICH counts items there.
- The standard leaves `MPI_ERROR` unchanged without `MPI_ERR_IN_STATUS`. MPICH clears it in `MPI_Waitall` and in empty statuses.
- Two structures named `Communicator` became one numba type, because types were named without their module.

## Results

Measured with `tests/data_plane/harness.py`, which keeps the processes and replaces only the engines. MITgcm's gyre on 4 ranks in 2 groups made 99,869 steps
and had 134 replacements at arbitrary instants. All of its files equalled those under MPICH, apart from the four `STDOUT` logs, which have times and the host's name.

Latencies in microseconds, measured in three alternating runs against MPICH 5 with the pinned algorithms. Each run gives the best of 50 batches. The machine had
a load of 80 to 110 on 32 cores, so they are only indicative. Nothing is tuned.

| Ranks of one group | Call | MPICH | Data plane |
|---|---|---|---|
| 1 | `Comm_rank` | 0.007 to 0.008 | 0.046 to 0.047 |
| 1 | `Sendrecv`, 8 bytes | 0.12 | 0.27 to 0.29 |
| 4, each bound to a core | `Sendrecv`, 8 bytes | 2.1 to 2.5 | 0.55 to 0.60 |
| 4, each bound to a core | `Allreduce`, 8 bytes | 4.8 to 5.8 | 1.1 to 1.2 |
| 4, each bound to a core | `Allreduce`, 1 MiB | 509 to 1,603 | 823 to 868 |
| 4, unbound on 4 cores | `Sendrecv`, 8 bytes | 2.2 to 2.4 | 9.0 to 10.5 |
| 4, unbound on 4 cores | `Allreduce`, 8 bytes | 4.9 to 5.4 | 7.6 to 26 |

Unbound ranks were 16 to 19 times as slow as bound ones in `Sendrecv`, and as slow as four ranks on one core (7.0). The likely cause, which was not verified, is
that ranks which yield stay on one core of a loaded machine. Binding is the first thing to try when tuning.

## Bytes in flight

[The cut anywhere](cut-anywhere.md) has since built this. A cut needs every sent message to have arrived. A rank that computes with an unread message or an unfinished send therefore prevents it. The intended design:

1. After the park, the supervisor drains each ring and socket into the unexpected queue, until the bytes read equal the bytes written on every link. That needs byte counts in the barrier.
2. A partly sent message is saved with its offset, and the partly arrived one with its prefix. Both sides continue at that offset on the new link.
3. `drop_connections` then keeps a survivor's queued sends and its partial message, instead of completing them.

A log of received messages belongs in `matching.advance_message`, which sees the end of every payload.
