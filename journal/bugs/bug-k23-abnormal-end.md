# K23: MITgcm's `ABNORMAL END` counts as a finished job (not changed)

- **Found by:** A language model, in [a check of process images](../process-image-check.md#mitgcm).
- **Symptom:** After `ABNORMAL END`, as with a wrong rank count, the job finishes with exit code 0.
- **Cause:** MITgcm itself exits with 0, and does so under `mpiexec` too.
- **Fix:** None, and none was tried, since the result equals that of `mpiexec`. The manual says where the model reports the cause.
- **Test:** None.
