# CORE-302: a checkpoint needed a library that only its node had

- **Found by:** an independent tester (a language model), before [the late copies of installed code](../installed-code.md) were released.
- **Symptom:** A job loaded a library from `$TMPDIR` or a compiler's cache in `~/.cache`, and was stopped within 3 s. No machine without that file could load the checkpoint, and the job failed. `bba3f8ca` resumed it.
- **Cause:** Every library outside the launch directory was copied to the store only after its read. That assumes that other nodes have it, which a private directory does not promise.
- **Fix:** A private library or module waits for its copy, unless it is in a conda or virtual environment or in `site-packages`.
- **Cost:** Such files load as slowly as with `bba3f8ca`.
- **Test:** `test_private_library_is_stored_first_outside_an_environment`
