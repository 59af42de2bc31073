# The cost of the CPU probe

The probe of `cpu-features.md` delayed every start. `python -X importtime` gave 0.50 s to numba, 0.22 s to NumPy and
tideover, and 0.07 s of numba's share to llvmlite.

Measured on a 32-vCPU Zen 5 VM at a load average of 15, with cached bytecode, in six alternating rounds. All 18
descriptions were equal.

| Probe | Median | Range |
|---|---|---|
| New interpreter, numba's code generator | 0.63 s | 0.54 to 0.88 s |
| New interpreter, llvmlite's host queries (`run`) | 0.43 s | 0.23 to 0.50 s |
| In the same process, llvmlite (`agent`) | 0.07 s | 0.06 to 0.10 s |

- llvmlite was rejected at first, because numba's rules must be repeated. They are three variables and five CPU names,
  and `tests/node/test_numba_target.py` compares them with numba's. A `.numba_config.yaml` is compared by digest.
- An agent restarts itself with the ranks' variables, so it can ask its own libraries. It still uses a new interpreter
  if a thread count is not 1: an OpenMP pool would not survive the fork of the ranks.
- `run` lacks those variables, so an interpreter and NumPy remain. Overlapping them with the launcher's imports would
  hide at most 0.09 s, and a probe outside the package saved 0.06 s.
  A cache on disk was rejected: a stale entry would admit a node with other arithmetic.
