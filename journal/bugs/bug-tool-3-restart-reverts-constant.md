# TOOL-3: `--restart-from` reverted a changed constant

- **Found by.** An independent tester (a language model).
- **Symptom.** An extension used its source's viscosity, which shared a dict with the time.
- **Cause.** A container was restored as a whole.
- **Fix.** A piece lists the items that equal their values after step 0, and an import takes those from the new program.
- **Cost.** It covers 4,096 items per container, and not the pieces of earlier releases.
- **Test.** `test_extension_uses_changed_constant_outside_state`.
