# Huge pages

## Problem

Most hosts give transparent huge pages only on request, and compiled models do not ask. A probe on an EPYC had gained 10 to 20% with them.

## Decision

The user asks for them with `glibc.malloc.hugetlb=1` in `GLIBC_TUNABLES`. It needs glibc 2.35. The client's constructor follows the same
tunable and advises every static array that spans a huge page. An image already holds the advice of each mapping: after a takeover, 60 of a rank's 63 MB were huge again.
`MADV_COLLAPSE` from the supervisor was rejected, since `process_madvise` needs a capability.

## Measured

On a Xeon virtual machine beside other work, in turns, with 95% intervals. Both jobs run under MPICH, so this gain is not part of any ratio to MPICH.

| Model | Step with huge pages over without | Anonymous memory of a rank |
|---|---|---|
| MITgcm, tiles of 31 x 31 | 0.98 (0.95 to 1.01) | |
| MITgcm, tiles of 120 x 120 | 0.96 (0.91 to 1.01); an earlier run, 1.05 (0.86 to 1.30) | 47 to 64 MB |
| ROMS, `upwelling` | 0.99 (0.98 to 1.01) | 67 to 71 MB |
| FESOM2, pi mesh | 0.98 (0.96 to 1.00) | |

**The expected 10 to 20% did not appear here.** The default was switched on after a first comparison, of two separate runs against MPICH, had suggested 7% for the large
tiles and 5% for ROMS. The direct comparison above shows 1 to 4%, and no interval excludes zero. These ranks are small: a rank of the lab has 850 MB, and none of that size was timed.

## Why they are off by default

Commit `edfb74ef` made them the default. An [independent test](independent-test-of-takeovers.md) then wrote one item in each row of `static double table[400][1 << 18]`,
as a model with maximum dimensions does. The rank had 18 MB resident under `mpiexec` and 800 MB under tideover (measured), 44 times as much.
Such a model would run out of memory only here, for a gain that no measurement has shown.
