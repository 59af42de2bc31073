# The state of `job.run` is an index into the image

## Problem

With images, a restore does not need `state`. `export` and `--restart-from` do, and must run none of the program's code. A second copy
would double each checkpoint. Encoding can also run code (`state_dict()`, a lazy xarray variable), and a checkpoint's timing must not
change a result.

## Options

| Option | Result |
|---|---|
| Encode a copy at each checkpoint, as released (`abdf0b4d`) | Twice the bytes. A `state_dict()` with a side effect makes results depend on the checkpoints. |
| Restore the image to export it | Runs the program's code, and needs its software. |
| Always encode in a forked child | One path, but every checkpoint would pay for a fork and the write faults after it. Not built. |
| Addresses in the process; a copy of the process only for code with effects | Chosen. |

The child compares each array with its parent's memory through `/proc/self/mem`, and stores only those that differ. Open files use the
same child: it flushes their buffers into memory, so the program's files do not change.

## Cost at a checkpoint

Measured three times each, on 4 cores of a machine with a load of 150. The worst run is given.

| State | Index | Walk of the variables |
|---|---|---|
| One array of 1 GiB | 2 ms | 11 ms |
| The same behind `state_dict()` | 0.43 s; 1.9 s with a new `bytes` object for each MiB | 5 ms |
| 1 GiB outside the state | 1 ms | 47 ms |
| A list of a million floats | 0.13 s | 0.04 s |
| 100,000 dicts of two numbers | 1.0 s | 2.7 s |

## What failed

- `fork(2)` sends SIGCHLD and runs the program's handlers, so the child comes from `clone(0)`. Images refused a process without an exit
  signal, and the first cut during an encoding stopped the job. Only a test with a slow `state_dict()` found that.
- Labels were to be references, as released. A reference, even a weak one, breaks `ndarray.resize` and delays finalizers. They are now
  ids. An object that inherits a freed id inherits the label of an object that nothing refers to, which is harmless.
- The plan was to delete decoding in place. Then `u = state["u"]`, a view or a persistent request of set-up would be stale after an import,
  silently. It stays, for imports alone.
- In place has a trap of its own: after steps exchange two arrays, a `load_state_dict` that copies overwrites one with the other. The
  import compares the result, and loads again into new arrays.
- The base of a view first counted as part of the state, which hid a change of its halo.

## `job.discard`

An array that is discarded and then written is live at the next boundary. That the *other* time level is dead is known only one step
later. Omitting it on a guess would be wrong for a leapfrog scheme, and protecting its pages would fail only after a restore. So
only an array that the step leaves unwritten after `discard` takes no room. It is filled with NaN in every step, checkpoint or not.
Dropping the pages of a snapshot once the next step has discarded them would be exact too, and is not built.
