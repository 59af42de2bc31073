# K2: the rehearsal gave up if a step wrote NetCDF

- **Found by.** The project's own records.
- **Symptom.** Hidden state gave a wrong final state.
- **Cause.** The replica's filter ended it at any native open for writing.
- **Fix.** A handler of SIGSYS answers that call with a copy of the file in memory. Still open: steps that start threads or processes.
- **Cost.** Up to 256 MiB of copies in a replica.
- **Test.** `test_rehearsal_replays_steps_that_write_netcdf`.
