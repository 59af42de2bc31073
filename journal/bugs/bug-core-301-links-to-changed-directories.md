# CORE-301: a link in `output/` showed the host's old bytes

- **Found by:** an independent tester (a language model), before the links were released.
- **Symptom:** A link to the launch directory, such as `case/top -> ..`, led to the host's launch directory. So did one to a directory of `/tmp` in which the job had written. Through them, `output/` lacked the job's files, or had their earlier bytes.
- **Cause:** The root of `output/` is not among its directories, and a directory counted as an unchanged input unless it was itself replaced.
- **Fix:** A link to the launch or output directory leads to `output/`. One to another directory in which the job has changed anything is omitted and named.
- **Test:** `test_link_never_shows_the_bytes_that_the_job_has_replaced`
