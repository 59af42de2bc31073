# K17: nodes with other approximate reciprocals joined a job

- **Found by:** The project's own records.
- **Symptom:** Under a common `--cpu-level`, CPUs of two vendors ran one job, although fast-math float32 code gives other bits on each. The AWS template mixed vendors.
- **Cause:** The check compared what libraries select, and no result of RCPPS or RSQRTPS.
- **Fix:** A digest of both instructions is part of the job's CPU features, and the template lists one vendor. An emulated CPU, which rounds them otherwise, is refused. Jobs of format version 1 have no digest to compare. Open: under a pinned level, another library can still select code by CPU; to compare every instruction set would end `--cpu-level`.
- **Failed attempt:** To compare the real instruction sets only if an unknown library has a `cpuid` instruction. A scan of NumPy, SciPy, netCDF4 and h5py found one in libcrypto, libgcc, liblzma, libstdc++, blosc, zstd and libgfortran, so every program would be refused.
- **Second failed attempt:** A prototype made `cpuid` fault (`ARCH_SET_CPUID`) and masked its result in a SIGSEGV handler. That hid AVX2 in the process, but not in a child process or in `/proc/cpuinfo`, and after `faulthandler.enable()` the next `cpuid` crashed the process.
- **Cost:** A new job cannot mix Intel and AMD.
- **Test:** `test_other_approximate_reciprocals_are_refused_at_a_common_level`, `test_description_has_the_approximate_reciprocals_of_the_cpu`; `tests/node/test_unpinned_library.py` is expected to fail
