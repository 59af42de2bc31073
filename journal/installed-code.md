# Starting a program from a conda environment

Figures are measured on 3 cores of a shared machine with a load of 20 to 130, unless they are labelled otherwise.

## Problem

`import dolfinx, netCDF4` took 6 s against 0.4, and ROMS's libraries [13 s on 16 machines](machine-lab.md) (KB-55). Before a rank could read a file, its span had to be recorded
and its bytes stored. That import has 590 spans and 118 directories, so it made 3,433 requests to the store, nearly all in series, and every further group asked for each record again.
The limit is the 0.4 s, plus one pass over the 170 MB that it uses. All ranks must see one version of each input, so something must fix its bytes in the store before the first read.

## Options

| Option | Verdict |
|---|---|
| Read first, compare later, and roll back on a difference | Not built. Ranks could see two versions, and directories' times differ between all machines. |
| Record the whole environment at the launch | Not built: a projected 4 s for tens of thousands of files, and more from a cold disk. |
| A log of records, which followers read in bulk | Not built. The first group would still wait for each record, and groups with their own inputs would contend for the log. |
| Hash only a library's ELF dependencies | Not built. Two such records could cover one library with different bytes. |
| **A directory's record has the digests of its code, and its Python packages** | Chosen. It is the one record that every reader has already. Spans and copies follow in the background. |

A `__pycache__` belongs to one group and is never published, so only the piece has its record. The first group stores the copies, and each other one lists them once.
Names select only what is recorded early. The launch directory's own files and all data still wait for their copy.

## Each change's gain

| Change | Import, 1 or 2 ranks | Remarks |
|---|---|---|
| `bba3f8ca` | 5.7 to 6.4 s | |
| Digests and packages in directories' records | 3.0 to 3.5 | 45 records of directories |
| Digests of blocks, and reads without a thread | 2.9 to 3.2 | Within the noise. A library is no longer read whole before its first page. |
| Digests of all sources; the background starts after 3 s | 1.3 to 1.8 | Wrong guess: that Python skips a source whose bytecode exists. It read about 90 of them. Synced writes in the background had also slowed the records in the foreground. |

Three alternating runs, of which the third had a load above 100:

| | `mpiexec` | `bba3f8ca` | Now |
|---|---|---|---|
| The import, on 2 ranks | 0.44, 0.41, 0.89 s | 6.4, 6.0, 20.2 | 1.4, 1.3, 4.2 |
| The same with 20 ms for each request to the store | | 74, 90, 90 | 3.1, 4.1, 3.7 |
| The import on 16 ranks, one run | 3.2 | 10.7 | 5.2 |
| A whole job of ROMS with 2 steps on 8 nodes, with those 20 ms | | 19.9, 19.3, 18.6 | 12.6, 13.0, 10.6 |
| Its requests for inputs and chunks | | 2,150 to 2,180 | 860 to 905 |

**The script's directory.** Python asks for its attributes at each import, 118 times here, and each was a call to the directory's home: a projected 360,000 calls from 3,072 ranks.
A group now has one such call at a time, and the requests that arrive meanwhile share the next. Listings do likewise. With 8 nodes of 24 ranks, 120 calls on each took 0.68 to 0.82 s
instead of 0.96 to 1.02. With 4 nodes of 12 there was no gain.

**The software check** waits for a cold disk on a new machine. It now hashes large files during its walk, stops hashing once another node has made the record, and walks in threads while the disk is read.
That gain is projected: no cold disk was available, and with warm caches it takes 1.5 to 1.8 s as before. A first version always used threads. Passing the GIL for 185,000 files then added 4 s on a loaded machine.

## Costs, and what stands in the way

- A directory's first use hashes up to 512 MiB of libraries, used or not: 416 MB and 0.2 s here, and seconds from a cold disk. Nodes that race all do so.
- Installed code has no copy for some seconds after its first read. A change in that time stops the job by name, if a rank reads the file again.
- Each further rank makes 2,650 FUSE requests (`open`, `flush`, `release`, and Python's `ioctl` for a terminal), for which the server needs 0.1 s, mostly in system calls. So 48 ranks wait a projected 5 s.
  `FOPEN_NOFLUSH` would save a fifth, but a close would then keep the process's POSIX locks.
- A node still makes about 60 serial requests at ROMS's start, for 21 directories and 5 files that are no installed code.
