# The commands' times on a long job

`python -m benchmarks.commands DIRECTORY --minio`. The large job is synthetic: 64 nodes for five days, with 47,578 event segments (0.52 GB),
7,249 records, and 885,000 printed lines in 30,720 objects. It has a 1,000-node job's reclaim rate, so a real one has fewer segments.
All times are measured, in seconds, on 4 cores of a machine with a load above 100. They vary by a factor of 1.6; a range has the best and the worst run.

| Command | Small, directory | Large, directory | Large, MinIO | After |
|---|---|---|---|---|
| `--help` | 0.45 | 0.45 | | 0.19 to 0.23 |
| `status`, `jobs` | 0.56 to 1.07 | 0.65 to 0.97 | 1.0 to 1.5 | 0.33; `status` on MinIO 0.37 to 0.58 |
| `checkpoints`, `clean --dry-run` | 0.6 to 1.2 | 0.7 to 1.2 | 1.7 (`checkpoints`) | |
| `logs --tail 20`, `--since 1h` | 0.7 to 1.3 | 0.8 to 1.2 | 1.6 to 2.0 | 0.3 (`--tail`, directory) |
| `logs --rank R` | 0.7 to 0.9 | 1.6 to 2.0 | 12 | 6.1 on MinIO (one run) |
| `logs --rank R --tail 20`, a silent rank | 0.6 to 1.0 | 1.7 to 1.9 | 15 to 20 | 0.7; 6.3 to 6.6 on MinIO |
| `logs`, everything | 0.7 to 1.2 | 26 to 43 | 44 | |
| `report` | 1.0 to 1.5 | 6 to 9 | 26 | 22 on MinIO (one run) |
| `check` | 0.8 | 23 | | |
| A resume with `run`, until its program has exited | 3.9 | **20 to 23** | | **3.7 to 3.8** |

The last row is a real job of two ranks, into which the large job's events were linked.

| Change | Its own gain |
|---|---|
| The launcher stores its highest node number. A resume had decoded the whole event log for it, which was the worst gap: all other work of a resume is independent of the job's age. | 16 to 20 s |
| One import in `cli/resume_command.py` loaded the whole runtime for every command. | 0.27 s each |
| `datetime.fromisoformat` parses a listing's times, instead of botocore's general parser. | Half of a long listing |
| `--tail` of a silent rank lists the log once, not minute by minute in ever larger windows. | 11.5 to 6.4 s |

**Left.** `logs` takes 30 to 50 microseconds a record, spread evenly over the decoder, the heap, the filter of repeats and its database, so no local change
gains a factor of two. It streams, so the first line does not wait for that. `--summary` and `plan` still read the event log in one process.
