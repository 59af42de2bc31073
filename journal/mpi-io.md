# MPI-IO in the rank, with lists of ranges

## Problem

Programs with parallel output took 5 to 55 times as long as under `mpiexec` (USER-8, KB-59). All figures are measured unless they say otherwise, on 4 cores of a 32-core
virtual machine at a load of 20 to 125, which also varied within a series. Ranks, servers, agents and the store shared those 4 cores.

## Where the time went

| Cost | Before | Limit |
|---|---|---|
| A range | A request of the kernel, and 0.5 ms if another node had the bytes | A copy |
| A view | Python for each range, again in each stage, in the one supervisor of the node | Nanoseconds, on the rank's core |
| A small call | 2 to 5 stages of a handler, 1 to 2.6 ms | ROMIO: 3 to 7 us |

A node's server hashes and stores a MiB in about 1.35 ms, so 700 MB/s bound its writes.
Traces of the libraries showed three patterns. PnetCDF and collective HDF5 make one call with a view. PnetCDF's nonblocking calls combine many variables in a struct datatype.
**Independent HDF5, the default of netCDF-4 and h5py, makes one call for each row of a tile,** and in a chunked variable alternates between runs of 50 to 100 rows of different sizes.

## Design

- **The engine runs the calls** (`data_plane/file_*.py`). A transfer is a state machine in the program's heap, and each step that can wait is a callback of the client: a system call or a nested collective.
  So cuts, restarts and shadows need no new mechanism. An error repeats the call in its handler, which reports it.
- **A list is one `pread` or `pwrite` at an offset that no file reaches** (`filesystem/range_requests.py`). The tracer restarts it like any other. The owner of a block scatters the bytes into
  its dirty copy with no other call in between, so no gap changes and no lock is needed.
- **Collective calls have two phases,** with two aggregators on each node, one for each stripe, in rounds. An aggregator accesses only the union of the ranges.
- **Rows go through a mailbox in shared memory** (`data_plane/mailboxes.py`), while the server holds a lease for the rank. A compare-and-swap commits a write, and a serial
  number validates a read, so neither side waits for the other. A lease has its bytes alone and is recalled before anyone else uses them, so a write is visible once it returns.

## Changes

Single runs of `benchmarks/programs/mpi_io.c` on 4 ranks and 2 nodes, unless the row says otherwise.

| Change | Workload | Before | After | ROMIO |
|---|---|---|---|---|
| Engine, lists, aggregation | netCDF-4, collective, 134 MB written; read | 5.4 s; 29.5 s | 1.2 s; 0.5 s | 0.3 s; 0.1 s |
| The same | Rows of 512 B, collective write; read | 23 to 37 MB/s (earlier series) | 264 MB/s; 412 | 464; 2,008 |
| The same | `write_at_all` of 8 bytes; `set_view` | 1 to 2.6 ms (earlier series) | 0.2 ms; 0.09 ms | 7 us; 3 us |
| A struct's tiles are not expanded in Python | LAMMPS, the supervisor's CPU time for datatypes | 1.95 s | 0.33 s | |
| A handler's system calls run as one sequence; `sync` and `get_size` are native. Plans were shared at the same time. | Open and close; `sync` | 11 ms; 660 us | 6.7 ms; 4 us | 0.23 ms; 0 |
| Blocks with unwritten gaps stay dirty up to 128 MiB; requests span 8 MiB and share 32 read blocks | 16 ranks, independent write; read | 56 MB/s; 161 | 156; 493 | |
| Leases follow the sequence of earlier runs | Requests for 28,502 rows of a chunked variable, replayed | 744 | 490 | |
| Mailboxes, and dense blocks for their rows | A call for each row of 800 B, one node, write; read | 27 MB/s; 77 | 88; 208 | 288; 904 |
| The same | Two nodes | 50; 96 | 71; 122 | |
| Those blocks stay dirty too | The same, write | 63 to 71 | 107 | |

## Results

Seconds on 4 ranks and 2 nodes, in three alternating runs at a load of 48 to 105. The first figures are the whole command's, and those in brackets the program's own for its writes and reads.
The new column has the other changes of this release too. All programs are conda-forge's.

| Program | `bba3f8ca` | Now | `mpiexec` | Check |
|---|---|---|---|---|
| netCDF-4, 2 x 2 tiles, collective, 34 MB | 21.4, 19.7, 18.7 (10.9, 10.8, 8.8) | 7.7, 8.1, 6.7 (1.1, 1.7, 0.7) | 1.3, 0.5, 0.6 (0.4, 0.2, 0.2) | Values read back; files equal to those of `bba3f8ca` |
| The same, independent, 13 MB | 33.4, 23.5, 29.7 (23.6, 14.9, 19.6) | 6.2, 7.0, 6.1 (0.7, 1.1, 0.5) | 0.7, 0.4, 0.4 (0.14, 0.08, 0.08) | The same |
| LAMMPS, 32,000 atoms, 26 dumps through PnetCDF | Stopped after 75, three times | 10.3, 9.0, 9.0 | 4.9, 8.0, 4.2 | File equal to that of `mpiexec` |
| dolfinx, 150 functions in XDMF | 15.8, 13.1, 15.5 (3.8, 3.6, 3.8) | 11.0, 8.8, 9.3 (3.5, 1.5, 1.4) | 1.0, 1.3, 0.8 (0.3, 0.4, 0.3) | None: its file differs in every run, under `mpiexec` too |

LAMMPS met the target of 1.3 times plus 4 s, and the other three missed it by 0.5 to 5.7 s. Of their time, 5.5 to 7.9 s lie outside the file calls: the start with a conda environment, and the finish.

## Not built

| Option | Why not |
|---|---|
| Data sieving for writes, as in ROMIO | It needs a lock, and rewrites other ranks' bytes. ROMIO also leaves 0xFF in gaps beyond the end of a file, which is why its netCDF-4 files differ from these in unused bytes. |
| The list in an `ioctl` | Its argument has at most 16 KB, and the tracer cannot restart it. |
| The server reads the rank's memory | A buffer that maps a file of the same server would deadlock it. |
| A rank buffers any write until its next MPI call | It needs no prediction, but the order of two nodes' writes to one byte would be lost if the program signals in another way. |
| The ranks share the server's table under a lock | A rank that the tracer has stopped would block the server, which the tracer calls. |
| The algorithms in the client | Exact at no cost, since its stack is in the image, but C, and frozen in every image. |

## Wrong guesses

- Lists were expected to fix independent netCDF-4. It has no views, and still took over 50 s with them.
- The order of a chunked variable's runs looked like the cause of its 12 s. Only 3% of its rows missed a lease; the time was that of the kernel's requests.
- A list's read that ended early looped for ever: the client continues a short read, and the server took that for a request from before a restore. A test under faults found it only because its file happened to be short.

## What stands in the way

- Each run of rows costs a lease, and so a round trip, during which the kernel's lock on the inode keeps the node's other writers out. A chunked variable with runs of 75 rows takes 4 times ROMIO's time. A lease of several runs would divide that.
- An open and a close take about five calls to the supervisor, and a stop by the tracer, on each rank. HDF5 adds communicators and info objects. 80 small files take 40 to 70 ms each instead of 5.
- An aggregated read copies each byte four times, and the server verifies it. It reaches a quarter of ROMIO's rate.
- Nonblocking collective calls are not aggregated, and a write with gaps to `/tmp`, or to a file of which the node has cached pages, takes a call for each range.
- More than 16 ranks, and separate machines, were not measured. A round exchanges two words between all pairs of ranks.
