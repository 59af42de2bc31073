# Trial of the porting guide

## Method

A model wrote a new mpi4py program and ported it from README.md and docs/ alone, before it read any source. The program is a
rotating shallow-water basin of 113 lines: a Cartesian communicator, vector and subarray datatypes, `Scatterv` of the initial
state, a JSON parameter file that rank 0 broadcasts, the global random generator, a `logging` file with times of day, a CSV file
and a NetCDF history file. tideover was installed with `pip install .` from a clone, into a virtual environment (Python 3.11) and
into conda-forge's Python 3.12. All figures are from single runs on 2 cores of a shared machine.

## Results

| Check | Result |
|---|---|
| Changed lines | 17: 9 for the state, the loop and the output directory, 2 for the logs' mode, and 6 to open the NetCDF file for each record, of which 3 are indentation. The guide's target of 10 is missed. |
| 40,000 steps on 2 ranks through two reclaims, a sudden loss and a total loss, in both environments | The CSV, `.npz` and NetCDF files equal MPICH's byte for byte, and the log apart from its times. |
| 10,000 steps, extended to 40,000 with `--restart-from` | The same |
| `export`, xarray and `load_checkpoint` | Worked at the first attempt |
| `verify` | Named each mistake of the first port in 2 to 23 s: files outside the output directory, open files, times in the log, and three variables outside the state. It reports one kind per run, so the port took six runs of it. |
| Step time, 64 x 96 cells | 0.14 ms on MPICH, 0.29 ms over shared memory and 0.43 ms over TCP. A step has 22 small communication calls. |

## Obstacles

| Obstacle | Change |
|---|---|
| On conda-forge's Python every agent crashed. Its builds of 3.11 to 3.14 lack `os.memfd_create` and `os.pidfd_open`. | `system_calls.py` calls libc on every build. A test checks each name that the source takes from `os`, `socket`, `mmap` and similar modules against that Python. |
| **Wrong result:** the depth in the parameter file was edited between Ctrl-C and the resume, and the job finished with a mix of both values. | See [edited inputs](#edited-inputs). |
| **Data loss:** with output outside `job.output_directory`, the spare's set-up opened the running rank's files in mode `"w"`, without any fault. The job finished with exit code 0. | See [writes outside](#writes-outside-the-output-directory). |
| **Wrong result:** a step that returned `{**state, "t": t}` ran, and time never advanced. `verify` cannot see this, since both of its runs are equally wrong. | A returned new state is an error. Adopting it was rejected, because references to the state from set-up would go stale. |
| The guide said nothing of NetCDF files, `logging`, times in logs or `--input`. | It has a NetCDF example, which the tests run, and rows for the others. |
| `tideover run python model.py` and `tideover run mpiexec ...` said that a script was missing. An unported program got no hint. | The messages say what to do. |

## Edited inputs

The comparison of step 0 missed the edit: it applies only if the state and the messages were equal, and the halos in step 0
already depended on the depth.

| Option | Assessment |
|---|---|
| Document `--input` | The default stays wrong. |
| Compare step 0 whenever the initial state of all ranks is equal | Needs a collective in set-up, misses a parameter that also changes the initial state, and cannot name the file. Not built. |
| Wrap `builtins.open` in set-up | Misses code that keeps its own reference to `io.open`, and `os.open`. Not built. |
| An audit hook that hashes the files that set-up opens | Chosen. The digests go into the piece header, and a restore compares them. |

Python cannot remove the hook. It costs 0.11 µs per audited event, and the trial's program had fewer than 3 events per step.
Only files below the current directory, the script's directory and paths in the arguments count: `/proc`, `/etc` and the caches of
libraries differ between nodes, and would stop a sound job. Files above 16 MiB and those that native code opens still need `--input`.

## Writes outside the output directory

Refusing every such write, as `verify` does, would also stop programs that write a marker or a debug log, which a repeated
set-up does not harm. `run` and `agent` refuse the two cases that lose data: a file that is open at `job.run` and not in append
mode, also from native code, and a file that Python truncates in set-up and adds to later.

Not caught: a file that native code creates and closes in set-up and reopens in steps. Only `verify` reports it.
