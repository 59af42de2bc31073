# READ-7: guard pages on Linux 6.13 and 6.14

- **Found by:** An independent tester (a language model), by reading.
- **Cause:** These kernels have `MADV_GUARD_INSTALL`, which glibc 2.42 uses for threads, but a scan recognizes a guard only from 6.15 on. A capture would read it as a swapped page.
- **Fix:** Before 6.15 the filter fails that advice with EINVAL, as older kernels do.
- **Test:** `tests/agent/test_resource_limits.py` checks the filter. No such kernel was run.
