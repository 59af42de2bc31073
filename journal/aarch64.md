# AArch64

Graviton is the cheapest spot capacity, and images worked only on x86-64. No Arm machine was available, so all of this ran in QEMU 7.2
(`tests/guests/run_aarch64.sh`), and no speed was measured. The kernel's behaviour was read in the sources of Debian's Linux 6.1.197 and 6.12
(`arch/arm64/kernel/{signal,syscall,ptrace,vdso}.c`, `kernel/ptrace.c`).

## The tracer cannot see the interrupted call

The tracer continues shortened transfers and interrupted waits. On x86-64 a stopped thread shows the call's number, its arguments and the
kernel's restart code. On AArch64, `do_signal` first forgets the number, and moves a restartable call back to its `svc`. A call that has returned
has its result in x0, in place of the first argument.

| Option | Verdict |
|---|---|
| A stop at each call, by `PTRACE_SYSCALL` or seccomp | Two stops for each `write` and `send` of the program. |
| Read `/proc/TID/syscall` before the stop | A race with the thread, and empty for a running call such as `getrandom`. |
| Set `NT_ARM_SYSTEM_CALL`, then read `orig_x0` in `/proc/TID/syscall` | My first design. Both kernels now overwrite `orig_x0` on that write, which I found only in the source. |
| `PTRACE_SETSIGINFO` to a seccomp stop's code, then `PTRACE_GET_SYSCALL_INFO` | **Chosen.** It reports `orig_x0` in any stop. No manual promises that, so `check_machine` tests it at each start. |

`tracing/arch/aarch64.py` presents x86-64's view, so the logic of waits and transfers exists once. The number is x8, if an `svc` is at or before the
program counter. That leaves three ambiguities:

| Ambiguity | Remedy | Cost |
|---|---|---|
| A handler has returned to the instruction after an `svc`, so `orig_x0` is that of `rt_sigreturn`. The rest of a transfer would go to a wrong descriptor. | The filter reports `rt_sigreturn`, and the tracer repeats it with a marker in x0. | One stop per handled signal, which already had one. |
| After injected calls the kernel no longer knows that a call was interrupted. A signal from the freeze would run its handler, and `read` would block on. | A thaw blocks all signals until the thread has entered the call again. | One stop per blocked thread and thaw. |
| A thread at an `svc` may not have started it, so the restart block and the remaining time may be stale. | Neither is used. The deadline counts from the first stop. | A relative sleep can last up to twice as long, once. x86-64 does that only after a restore. |

A branch to the instruction after an `svc` would also look like a return. With the number of a transfer in x8 and a short count in x0, that is
in practice the shared tail of two equal calls.

## Registers

- Each system call clears the SVE registers beyond 128 bits, so they are read before the first injected call, and not only before a function.
- An image has the thread pointer and the keys of pointer authentication. The kernel hides x7 in a system call stop.
- Programs keep the vector length and their choice of code. So a restore refuses another length, a missing `AT_HWCAP` bit, or a change of pointer authentication. No signal frame then needs a conversion.
- SME's streaming mode ends at any system call, and FP8 has a mode register. Graviton 2 to 4 have neither, so such a CPU is refused, as are pages other than 4 KiB.

## The vDSO

Handlers return through the vDSO here. After a restore on another kernel, that is the new one among the runtime's addresses, which no image holds.
So its address depends on the offset of that code, and an image lists the return addresses that a later restore must provide.
A jump from the former vDSO takes two instructions. A thread between them is moved back to the first.

## Memory order and arithmetic

An emulator on x86-64 hides a missing barrier, so this is by reading.

| Shared memory | Finding |
|---|---|
| Rings, sleep flags, step words, windows, the client's `is_parked` and `entered_count` | Already acquire and release, with fences for the store-then-load pairs. |
| `Atomic` fields in *interpreted* code | Plain loads and stores. A supervisor could send a shadow's log before its bytes were visible. They now fence, only on AArch64. |
| The supervisor's access to a parked rank's arena | Relied on the locks inside `process_vm_readv`. It now fences. |
| The step limit | Relied on how CPython implements a lock. It now runs `dmb` or `mfence`. |
| Cells of the page index | Relied on an address dependency, which LLVM does not promise to keep. They now acquire. |
| Code that a restore or the supervisor writes | It is always mapped writable first, and `mprotect` then makes the kernel clean the caches. |

numba sets no `contract` flag, so the engine's complex products were first rounded as on x86-64, unlike those of MPICH's wheel for AArch64. They are [now fused explicitly](bugs/bug-kb-12-reduction-bits.md).
NumPy's `maximum` and `minimum` there differ from the engine's on the test's set of zeros, infinities and NaNs.
The test in `tests/data_plane/test_results.py` that compares these fails on AArch64. A job's results do not depend on its faults or its layout all the same.

## What failed

- glibc 2.35 and later ignore an audit library of version 1 on AArch64, so the first job loaded MPICH itself. It stopped with the guard's message.
- The first restore from Linux 6.1 on 6.12 crashed. I had compared the keys' presence, but 6.12 had addresses of 52 bits on that CPU, and so shorter signatures. That is now refused by name.
- A test program crashed without tideover too: with `-march=native -mbranch-protection=standard`, GCC 12 emits both `autiasp` and `retaa`.
- numba loads each function that it compiles, and aborted on `__netf2`, which only the final link provides for binary128.
- A guest takes 17 s for `tideover --help`. So the script compiles the libraries in QEMU's user mode, which takes 6 minutes on 4 cores.

## What ran

`max` stands for `-c max,sme=off,pauth-impdef=on,sve-max-vq=2`: SVE of 256 bits, pointer authentication and BTI.

| Check | CPU, Linux | Result |
|---|---|---|
| `tests.corpus --core`: C, Fortran and Python | Neoverse N1, 6.1 | 9 of 9 exact, in 17 minutes with the compilation |
| Its Python entries | `max`, 6.12 | 3 of 3 exact |
| `tests/tracing`: batches and interrupted calls | Neoverse N1, 6.1 | 18 passed |
| `tests/tracing`: freezes, signals, restored values and file calls; the allowlist | `max`, 6.1 | 51 passed |
| `tests.image.stress interruptions.c` | `max`, 6.1 | Exact through 123 captures and 15 restores |
| A job stopped in a signal handler that reads the vDSO's clocks, twice | `max,lpa2=off`: 6.1, 6.12, 6.1 | Finished |

## Still open

No real Arm CPU has run this, so neither the speed nor the memory order has been observed. The atomics are exclusive loads and stores; LSE may be faster under contention.
