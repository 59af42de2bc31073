# One virtual CPU for each `--cpu-level`

## Problem

Spot capacity comes from mixing machine types, but an image keeps the code that its libraries have selected, and a later library or child selects again.
`--cpu-level` pinned five libraries by their variables. Any other, such as libgfortran's `matmul`, FFTW or Intel's dispatcher, could give other bits or SIGILL, so a differing CPU was refused.

## Options

| Option | Result |
|---|---|
| More variables (glibc's `hwcaps`, `LD_BIND_NOW`, `OPENSSL_ia32cap`) | A probe was exact for four programs. But the list is never complete, and a miss is silent. Not built. |
| CPUID faulting, with the machine's answers masked | Cache sizes and the model number would still differ, and BLAS derives block sizes from them. |
| CPUID faulting, with one fixed table for each level | Chosen. Every library gets the same answers. `/proc/cpuinfo` is covered with the same CPU, since an existing test has a library that reads it. |

A machine without CPUID faulting cannot make that promise. So a job that starts on one keeps its CPU type, and a job with a virtual CPU refuses one. An upgraded job never gets a virtual CPU: its
release's libraries saw the real one. What no table can hide is compared by samples: the approximate reciprocals, and x87's transcendental instructions.

The table reports the largest XSAVE area, 11,008 bytes, and no XSAVEC. glibc's lazy binding then reserves enough stack on any CPU, and `LD_BIND_NOW` is not needed.
An exec turns faulting off, so the tracer injects the call before the first instruction.

## Tests

- A thread that executes CPUID in a loop, and new children, see one CPU through a kill, a reclaim and a resume (`tests/supervisor/test_virtual_cpu.py`).
- Two ranks with OpenBLAS, NumPy's `exp` and `sin`, libgfortran's `matmul`, OpenSSL, SciPy's FFT in children and a timer's signals ran at `x86-64-v3`: to step 56 on a Xeon with AMX and Linux 7.3,
  to step 200 on QEMU's Haswell with Linux 6.1, and to step 300 on the Xeon again. The output equals that of an uninterrupted run, and differs from that without the option (one run).
- **That is weaker than two real machines.** QEMU has no CPUID faulting and other reciprocals, so the product refuses it, as it should. For the test, a patch turned the refusal into a message and skipped
  the faulting there, and the software check was off. Hardware virtualisation did not boot a guest here. No second real CPU generation has run.
- In the same guest, an unprivileged user's job with a thread and a child was exact through a reclaim and a kill.

The guest also showed a bug: with a lower hard limit of descriptors than the first node's, a restore ended in a traceback. It now stops and names the limit.

## Limits

The kernel resets the action of SIGSEGV if a thread faults while it blocks or ignores that signal, and the tracer cannot see the former state. That is the same with and without faults.
The cost, one stop for each CPUID, was not measured. A rank that is captured inside glibc's lazy binding has an XSAVE area on its stack that is not converted; its AVX-512 parts are unused below `x86-64-v4`.
