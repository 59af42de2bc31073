# The speed of format 4 against bba3f8ca

## Method

The changes of [MPI-IO](mpi-io.md), [file calls](native-file-calls.md), [calls in the rank](calls-in-the-rank.md), [installed code](installed-code.md), [publication](publication.md) and
[flow control](flow-control.md) were timed on an overloaded machine. Here bba3f8ca and the new code ran alternately, three times each, on an otherwise idle 32-core virtual machine (EPYC), with all nodes on loopback.
Each figure is measured, and is the range of all three runs. The host had other tenants, and † marks a range with a run in which the virtual CPUs waited 20 s or more for it.

The new code is 87cc42a9 in series A, 6ef226ad in B and d28c8db9 in C. Commands run as `python -m benchmarks.NAME`, in the old installation with a copy of the new `benchmarks/`.
Every run that ended had the right answer: the digests or the files equal those under `mpiexec`, or the benchmark checks its own values. The exception in `whole_jobs` is explained below.

## Results

| Series, load | bba3f8ca | New | Reference | Target |
|---|---|---|---|---|
| A. Stencil step, 2 nodes of 4 ranks, over MPICH's | 1.01-1.05 | 0.99-1.00† | 1 | 1.0: met, within ±0.04 |
| A. `Sendrecv` of 8 B in a node; between two | 0.58-0.72; 0.80-0.86 | **0.70-0.83**; 0.70-0.92† | 1 | |
| A. The same, 1 MiB | 1.07-1.36; 1.51-1.61 | 0.95-1.13; 0.93-1.30† | 1 | |
| A. `Allreduce` on 4 ranks, 8 B; 1 MiB | 1.03-1.34; 0.69-1.05 | 1.09-1.34; 0.62-0.98† | 1 | 0.7 for 8 B: missed |
| A. Writes of 1 MiB to own files, MB/s a node | 801-956 | **643-702**† | 6,000-8,600 | 1,000: missed |
| A. The same, to one file | 152-434 (median 405) | **329-343**† | 1,780-1,980 | 1,000: missed |
| A. 32 ranks log 8 KB in each step: mean step, ms | 4.9-7.2 | 5.2-7.5† | 4.1-11.8† | |
| A. What the log adds to the median step, ms | 1.1-2.4 | 0.9-1.0† | -0.5 to 1.4† | 2%, or 0.08: missed |
| C. NetCDF-4, collective, 34 MB: whole job, s | 16.6; twice over 20† | 4.5, 4.8, 11.7† | 0.4-0.6 | 4.7: met once |
| C. The same, independent, 13 MB | over 20† | 4.4, 4.6, 6.5† | 0.5 | 4.6: met once |
| C. h5py, 40 files of 5 datasets | over 12† | 8.0-10.4† | 0.6-0.8 | 4.7-5.1: missed |
| C. LAMMPS with NetCDF dumps | over 12† | 6.5-8.0† | 4.3-5.6 | 9.6-11.3: met |
| C. `import dolfinx, netCDF4` on 2 ranks, s | 5.6, 7.3; one job over 15† | 1.6-1.8† | 0.3-0.5 | 2: met |
| C. The same on 32 ranks of one node | 11.2, 12.7; one job over 20† | 6.6-7.2† | 0.6-0.7 | 2: missed |
| B. MPI-IO, collective: write; read, MB/s | 15-21; 2-3 | 236-262; 307-354 | 647-690; 698-876 | |
| B. Independent, with a view | 2; 2-3 | 266-306; 500-535 | 1,224-1,250; 3,058-4,842 | |
| B. A call for each row of 512 B | 1; 1 | 140-217; 376-434 | 197-223; 1,145-1,290 | |
| B. Open and close; a small `write_at_all`, ms | 12.4-14.0; 3.7-5.5 | 7.5-8.1; 0.15-0.20 | 0.6-0.7; 0.04-0.06 | |
| B. Queries of a group; a recurring datatype, us | 1,120-1,600; 1,600-1,880 | 0.25-0.27; 0.66-0.78 | 0.03-0.06; 0.43-0.80 | |
| B. A new datatype; `Comm_dup` and free, us | 1,570-1,920; 760-860 | 1,000-1,600; 790-840 | 0.5-0.8; 10-11 | |
| B. Publication of 3,072 files of 160 B, s; requests | 29-33; 18,800 | 1.7-2.0; 260 | | |
| B. Of one file of 600 MB with 100 ms of latency, MB/s | 22-26 | 79-90 | [294](publication.md), on the loaded machine | Half of that: missed |
| B. A checkpoint of 8 ranks: blocked; added; to its commit, ms | 44-49; 165-179; 199-230 | 47-54; **181-201**; 217-251 | A copy: 37-65 | Adds 1.5 copies: missed, with 2.8-5.4 |

```sh
step_time --rounds 20 stencil
communication [--nodes 2 --ranks-per-node 1] --calls Sendrecv Allreduce --sizes 8 1048576
run_directory job --repeats 1 own:512 slabs:256
whole_jobs ENVIRONMENT [--ranks 32 --nodes 1] netcdf-collective netcdf-independent h5py lammps import
object_calls --seconds 0.05 [--mpiexec]
publication --nodes 4 --latency 0 3072x160; publication --nodes 4 --latency 0.1 1x600000000
checkpoints --rows time --seconds 9 --interval 1
# Compiled from benchmarks/programs/, under `tideover run` and `mpiexec`:
logging_solver 600 8191; logging_solver 600 1                    # -n 32 --nodes 1
mpi_io 512 4096 12 collective independent rows open write_at_all # -n 4 --nodes 2; bba3f8ca: 512 256 2
```

bba3f8ca ran `mpi_io` on a hundredth of the data, where ROMIO also writes at only 14 to 80% of the rates above.

## Regressions

- **Writes of 1 MiB lose about a quarter of their rate.** The disk cache now hashes each chunk a second time, in sectors, so that a partial read is verified. That hash is 2.4% of the server's samples, without the interpreter's share.
  The cause is not isolated. In six rounds of `own:384` on the idle machine†, d349d09c took 1.25 to 1.43 s, and 4.4 s in a first job that then exceeded its timeout of 12 s.
  It took 1.20 to 1.55 s without those checksums, 1.20 to 1.42 with a log of 512 KiB, and 1.11 to 1.41 without the heap's trimming. None of these exceeds the noise, and none was kept.
- A small message in a node takes 0.3 to 0.7 us longer in the three pairs of runs. Flow control accounts for 13 ns of a message, and the rest is not isolated.
- A checkpoint adds 3 to 21% more in the three pairs. The ranges of single checkpoints overlap.

## Misses

- The NetCDF jobs spend 0.5 s in their own calls, and 4 s in their start, imports and finish. h5py's calls take 2.8 s, against 0.3.
- With the log, the mean step of 32 ranks was 1.24 of MPICH's in both undisturbed runs (bba3f8ca: 1.18 to 1.56). Without it, that was 0.84 and 0.95. One file server takes the writes in turn.
- 32 ranks import four times as slowly as two, which MPICH's do not.

## Wrong guesses

- The stencil seemed 6 to 9% slower on the loaded machine. It is not.
- The NetCDF files seemed wrong: 3,349 bytes of each differed from those under `mpiexec`. All were 0xFF there and zero here, which is taken to be ROMIO's filling of gaps in a strided write.
  bba3f8ca's files have the same checksum as the new code's. `whole_jobs` accepts that one difference, and the program checks every value that it reads back.
