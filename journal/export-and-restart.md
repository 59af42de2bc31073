# Reading a checkpoint outside its job

Users need a checkpoint's arrays for analysis, and a way to extend a finished run. The design size is
2.5 TB on 3,072 ranks, so nothing may hold or serialise the whole checkpoint in one place.

## The export format

Only NetCDF-4 and `.npz` were built. The other rows were decided on their properties, without timings.

| Option | For | Against |
|---|---|---|
| NetCDF-4, one file per rank (chosen) | What ocean and climate tools read, and xarray's default. A rank is one file to copy. | Few dtypes; one writer per process |
| NetCDF-4, one file with a group per rank | One name | One 2.5 TB file that one process writes, and that opens as empty in `xarray.open_dataset` |
| Zarr | Parallel writes | At least two files per array, so 300,000 for 50 arrays per rank |
| `.npz` (kept as `--format npz`) | Every dtype exactly, with NumPy alone | xarray does not open it |

Complex and structured arrays become one variable per part, not compound types, so that one rule serves nested
fields and no reader needs an option. Dates stay integers with their dtype as an attribute: with CF units, one
value out of range could keep xarray from opening the file.

Dimensions named after axis and length let `u + v` work in xarray. The first version named the character axis of
strings in the same way. xarray joins characters only along a dimension that nothing else uses, so a numeric array
of the same length turned `["a", "bc"]` into single characters, and `"é"` into a `UnicodeDecodeError`.

A key that is not plain gets a hash of itself, not a counter, so that its name does not depend on which other keys
a rank has.

`--key` still downloads whole pieces. A piece's digest is over part digests that are not stored, so a range cannot
be verified.

## Speed

[The figures](#times-of-each-operation) are level with `numpy.load`, which verifies only a CRC, and export is
1.2 to 2.5 times as fast as converting with xarray.

- Reusing the pieces' buffers took the 2.1 GB load from 1.44 s (0.95 to 1.89) to 1.22 s (0.85 to 1.24), and its
  export from 1.58 s (1.53 to 2.02) to 2.13 s (1.53 to 2.40). Both are within the noise. It stayed because the
  lowest CPU time of six loads on two busy cores fell from 1.76 s to 1.20 s.
- Returning views of the piece would save a copy. It was not built: a loop that keeps one small array of each rank
  would then keep every piece in memory.
- The import takes 1.7 times as long as `cp` for large pieces, and 4.4 times for 3,072 small ones. It verifies
  each piece and makes it durable by itself, at 2 ms per piece.

## `--restart-from`

| Option | Verdict |
|---|---|
| Refer to the source's pieces | No copy, but the new job dies with the source, or with its next garbage collection |
| Keep the source's job id and copy the bytes | The id separates the two jobs' connections and labels, so it must differ |
| Copy, relabel, and commit as record 1 (chosen) | To the coordinator it is an ordinary resume, so the protocol did not change |

Four things would have made an extended run differ from an uninterrupted one:

- Unseeded generators were seeded from the job id, so set-up would have drawn other values. A job now inherits
  its source's seed.
- A load compares step 0 with the piece's. Changed code would count as a divergence, so the import drops that
  digest. The new job's own pieces have it again.
- A commit without a valid copy is revoked, and a job without commits starts from step 0. With changed code that is a
  wrong result, so a rank below the imported step fails.
- `tideover clean` deleted all chunks, to which the final checkpoint still refers. The first fix took them from the
  published files, and failed on a file that the program deletes after `job.run`. `clean` now keeps the chunks of
  files whose published version differs. It reads only the end of each piece for that.

Changed code has one more way to go wrong silently. With `history = state["history"] = np.zeros(step_count)`, the restore
puts the old, shorter array into the state, and the program goes on writing to its own. Refusing every object that a
restore drops would also refuse unchanged programs that alternate between two arrays. So each piece lists a hash of each
object's label, type and shape after step 0, and only an object that the source lacked must be unreferenced afterwards.

Veros's ACC set-up, extended from 3 to 12 days, had the variables and the restart file of a 12-day run. Its NetCDF files
kept the source's `runlen` in an attribute that set-up writes.

Bootstrap logs are not imported. The new job's first launch runs set-up live and records its own.

Record 0 names the source but not its checkpoint, since a running source can retire that during the copy. The copy's id
derives from the source checkpoint's, so copies of two checkpoints never mix, and the first complete one wins record 1.

All agents start at once, and 64 whole copies would cost 64 times the traffic, so they lease groups. The first version
waited after it lost the race for a free lease; a test with three threads showed one of them idle beside a free group.
It now takes another. A lease has no role in correctness, because every copy of a group has the same bytes.

## A corrected command after the import

Only the program knows `step_count`, so a value below the imported step shows after the import, and the corrected
arguments were then refused as another program.

| Option | Verdict |
|---|---|
| Discard the job and import again | Rejected: it repeats the copy, several agents would delete each other's work, and the source may be gone. |
| Overwrite record 0 | Rejected: an agent that has registered the old program could still join. |
| Append a record with the new identity | Chosen. The slot orders concurrent corrections, and an agent with another identity exits at its next survey, before it can join or campaign. |

## Times of each operation

Measured on an AMD EPYC virtual machine.

`uv run python -m benchmarks.export` ran on 4 cores of an idle machine, with a directory store and a warm page cache.
Each figure is a new process's wall time in seconds: the median of three runs, and the worst in parentheses. The baselines
are in italics, and those with `numpy.load` read the same arrays from one `.npz` file per rank.

| Operation | 4 ranks, 0.3 MB | 8 ranks, 2.1 GB | 3,072 ranks, 295 MB | 2 ranks of 2,000 arrays |
|---|---|---|---|---|
| `load_checkpoint` | 0.20 (0.29) | 1.22 (1.24) | 2.96 (3.16) | 0.39 (0.43) |
| *`numpy.load`* | 0.17 (0.19) | 1.36 (1.42) | 3.01 (3.44) | 0.58 (0.61) |
| `export` | 0.47 (0.58) | 2.13 (2.40) | 11.99 (12.40) | 2.02 (2.15) |
| *`numpy.load` and xarray's `to_netcdf`* | 0.67 (0.70) | 2.58 (2.72) | 19.03 (19.24) | 5.00 (5.76) |
| `export --format npz` | 0.43 (0.58) | 2.44 (2.94) | 5.88 (6.14) | 0.89 (0.91) |
| The import of `--restart-from`, by one process | 0.31 (0.38) | 1.86 (1.87) | 6.73 (7.05) | 0.42 (0.47) |
| *`cp -r` of the job, and `sync`* | 0.01 (0.01) | 1.10 (1.27) | 1.53 (1.58) | 0.02 (0.05) |

At that rate one process exports the lab's 2.5 TB in about 40 minutes, if the store and the disk keep up (projected).
