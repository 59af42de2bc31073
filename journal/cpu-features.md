# CPU features

P3 needs equal arithmetic, but the job's identity held only the program, inputs and versions. A replacement with
another CPU type joined and could change the result without any message.

## What changes a result

Measured on an AMD Zen 5 VM with NumPy 2.4.6, numba 0.68.1 and glibc 2.36. Each row is a job of
`tests/end_to_end/programs/arithmetic_model.py`, so the results come from ranks. Equal letters in a column are equal digests.

| `--cpu-level` | NumPy `exp`, `log`, `tanh` | numba `fastmath` sum | 120 x 120 product | libm `exp`, `sin` | The probe's 64 x 1500 products |
|---|---|---|---|---|---|
| native | A | A | A | A | A |
| x86-64-v4 | A | A | A | A | A |
| x86-64-v3 | B | A | A | A | B |
| x86-64-v2 | C | B | B | B | C |

Under QEMU's user-mode emulation, Haswell and EPYC Rome at v3, and Nehalem and Haswell at v2, gave exactly the
description of the Zen 5 at that level, digests included. NumPy 2.0.2, which has other target names, is pinned too.
Emulated Neoverse N1 and A64FX differed in NumPy targets, OpenBLAS core and BLAS digest. No second physical CPU type was measured.

## Options

- **Compare `/proc/cpuinfo`.** Rejected: it ignores the variables that override each library, and cannot show that a
  pin worked. It only decides whether a machine has a level.
- **Ask the libraries for names.** Chosen, but not enough. OpenBLAS 0.3.34 derives its block sizes from the host even
  with a pinned core ([report](https://github.com/OpenMathLib/OpenBLAS/issues/6021)). Digests of sample results are
  compared too. A sample can miss a difference, as the small product above does between v3 and v4.
- **Ask in the launcher's process.** Rejected: it lacks the ranks' variables. With OpenBLAS's default thread count the BLAS digest
  differed from that with one thread. A subprocess probes once per `run` or `agent` command, and not per forked node. It takes 0.82 to 0.89 s on a loaded
  machine, and 2.0 to 2.9 s without cached bytecode.
- **Ask llvmlite instead of numba.** Its imports take 0.4 s, but that would duplicate numba's configuration rules.

## Wrong guesses

- `NUMBA_CPU_NAME=x86-64-v2` alone left the result unchanged: numba adds the host's features unless `NUMBA_CPU_FEATURES`
  is set, even to nothing. Its cache key holds both, so a level needs no cache directory of its own.
- Disabling NumPy's `X86_V4` leaves `AVX512_ICL` listed as enabled, so every higher target is named.
- `MKL_CBWR=AVX2` silently became `AUTO` on this AMD CPU (oneMKL 2026, `MKL_VERBOSE=1`, outside a rank). `COMPATIBLE` took effect and
  changed the product, so it is the default. Its cost in speed was not measured.
- glibc 2.36 ignores the `_Usable` names in `glibc.cpu.hwcaps`, which older releases need. Both spellings are set.
