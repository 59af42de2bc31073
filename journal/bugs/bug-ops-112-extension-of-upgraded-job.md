# OPS-112: an upgraded compiled job was read at its released checkpoint

- **Found by.** An independent tester (a language model).
- **Symptom.** `checkpoints`, `export` and `--restart-from` saw only the checkpoint from before the upgrade, and none after `clean`. The next year started from the initial state, with exit code 0.
- **Cause.** A released commit has no stage, and its default made the job look like one with `job.run`. Behind that, the import knew neither working directory of an upgraded model.
- **Fix.** The released job's kind decides on `job.run`. `ConvertedModelImport` merges the working directories into the new launch directory, and refuses ranks' files that differ. A released checkpoint that the job has passed must be named with `@STEP`. A model with the client writes no restart files after the upgrade, so its extension is refused without `--state-only`; so is a `--restart-hook` that would be ignored.
- **Cost.** None.
- **Test.** `test_upgraded_model_is_exported_and_extended_after_clean`.
