# Files outside the output directory

## Problem

Two audit hooks watched set-up. They saw only Python's `open`, hashed only files of up to 16 MiB, and the manual listed
the rest as caveats. Each caveat gave a wrong result with exit code 0 (measured, on one rank unless noted):

| Program | Expected | Got | Now |
|---|---|---|---|
| Steps read a 24 MB NetCDF file, which is edited before a resume | 59 | 98 | Stops and names the file |
| Set-up reads an optional file, which is added before a resume | 59 | 215 | Stops and names the file |
| A child process uses a scratch file with a fixed name; a reclaim on 2 ranks | The plain run's lines | Other lines | A relaunch, and the right lines |
| A counter in a file, through `numpy.fromfile` and `tofile`; a resume | 60 | 40 | Stops in step 1 and names the file |

## Mechanism

| Option | Verdict |
|---|---|
| More audit hooks; polling `/proc/PID/fd` | Not tried. They miss native code, or short opens, and polling cannot refuse a truncation. |
| fanotify, a mount namespace, ptrace | Not tried. They need privileges, or stop every system call and exclude a debugger. |
| seccomp's user notification, listener in the rank | Not tried. Native code that holds the GIL would deadlock. |
| The same, listener in a process per rank | Not tried. Under Yama only an ancestor may read the path, so it would stand between the fork server and the rank. It would scale best. |
| The same, one monitor per node as the fork server's parent | Chosen. It also hashes each file once per node. |

A process tree can have one listener. Under `verify`, and where the filter is refused, an audit hook feeds the same monitor.
The filter does not cover `stat`, because a filter cannot be removed after set-up. Python's `exists` and `glob` are wrapped
during set-up instead.

Hashing a 10 GB file at the first open would delay every start and takeover, and modification times alone differ between local copies.
So a large file is identified by size, samples and time until a paced background hash has its digest.

## Wrong guesses

- **"An open for reading is a read."** `netCDF4.Dataset(name, "w")` opens an existing file for reading, then for both, and only then
  truncates it. So overwriting a snapshot looked like updating a counter. The probe reads a few magic numbers, and the
  thread's `rchar` tells the two apart.
- **"An open for reading and writing is a write."** Fortran opens inputs and logs that way. The end of the step decides: unchanged
  is a read, grown with the same tail is a log, and anything else is state.
- **"A read of an earlier step's file is state."** The independent pattern audit had a table that one step caches and later steps read, and that
  job stopped. Such a file now becomes an input, and only a later write is an error.
- **"Comparing the files that set-up opens covers optional files."** A `glob` in set-up changes which files steps open.
- **"A change time after the process's start means that set-up wrote the file."** On separate machines, a clock that was stepped back 5 minutes
  stopped jobs that wrote nothing. A time in the future now says nothing, and a rewrite is found by comparing two change times of the same file.

## Cost

Measured on 5 cores of a shared machine with a load average of 35 to 50. Each rank does one operation and a barrier per step; the
figures are the range of the median step over 3 to 6 runs, alternating with the old code.

| Monitor | Read a small input, 1 rank | The same, 4 ranks | Start `cat`, 4 ranks |
|---|---|---|---|
| None | 0.02 ms | 0.03 to 0.05 ms | 2.3 to 4.5 ms |
| A thread per listener, with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | 0.09 to 0.12 ms | 1.5 to 1.7 ms | 21 to 27 ms |
| One thread that answers repeated and irrelevant opens | 0.04 to 0.05 ms | 0.3 to 0.9 ms | 11 to 12 ms |
| The same without that flag (chosen) | 0.12 to 0.15 ms | 0.2 to 0.3 ms | 7.5 to 11 ms |

The threads spent their time passing the GIL. With the flag, the answered rank seems to spin on the monitor's core while others wait.

| With the chosen monitor | Before | After |
|---|---|---|
| A step with only a barrier, 4 ranks, 40,000 steps | 14 to 20 us | 17 to 19 us |
| The same over only the first 100 steps | 12 to 22 us | 18 to 53 us |
| A step that opens a NetCDF file and reads from it, 4 ranks | 9.8 to 14.6 ms | 10.5 to 13.9 ms |
| Set-up that imports netCDF4, 4 ranks | 70 to 98 ms | 99 to 174 ms |
| A whole job of 3 steps, 2 nodes of 2 ranks | 2.0 to 5.0 s | 1.9 to 3.1 s |
| The hold of a stop-and-copy takeover, 9 each | 0.211 to 0.229 s | 0.209 to 0.248 s |

One thread serves a node, so 48 ranks that open a file at the same moment would wait about 3 ms (projected). The stencil's step time varied too much
under this load to show a difference.
