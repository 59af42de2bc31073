# A load merges its disk reads

## Problem

A node with 1.6 to 3 times its ranks' memory keeps most cached pages on its disk. On eight machines with 2.1 GB of ROMS each, the survivors of a rollback loaded for 5 to 35 s, against 1.4 s at the disk's rate.
The slowest one's disk was busy for 24 s, and its cores were idle. Ranks that were launched, and never restored, have no retainer, so they read every page.

A load made one request for each run of pages that are adjacent both in memory and on the disk. A zero page, a repeated page or a page in the memory file ends such a run.
On those machines a direct read took 64 µs for one page and 843 µs for 512, so a request costs as much as 40 pages. A cloud's network disk takes about ten times as long for each.

## Design

Each thread collects up to 2,048 pages, sorts them by slot, and reads spans of up to 1 MiB with gaps of up to 32 slots into a buffer. A span without a gap, for adjacent addresses, is read in place.

| Not chosen | Why |
|---|---|
| `preadv`, with gaps read into one spare page | Several transfers into one page fail the checksums of btrfs and of disks with integrity data. |
| The same for copies and flushes | They read distinct pages in the order in which those were written, so their runs are long already. |

## Gain

Measured: ROMS with 1.4 GB for each of 2 ranks and `--cache-memory 1200MB`, on a machine with a load of 30, in one pair of runs with equal output. The survivor's load made 2,022 requests instead of 13,387, and took 2.8 s instead of 3.2.
This machine's disk answers from its host's memory, so the time says little.

A wrong guess: one `memcpy` for each page. A restored process cannot call the C library yet, and got SIGSEGV.
