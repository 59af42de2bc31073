# K44: CI could pass by skipping

- **Found by:** A reading of `.ci/run`.
- **Symptom:** A failed installation of MinIO, a compiler or the browser only printed a warning.
- **Cause:** `.ci/run` ignored those failures, and pytest accepts skips.
- **Fix:** Each failure ends the run, and `--fail-on-skip` fails it for any skip that the hardware does not explain.
- **Cost:** None.
- **Test:** `.ci/run` itself.
