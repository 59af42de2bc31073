# OPS-2: `--restart-from` reset a renamed global

- **Found by.** An independent tester (a language model).
- **Symptom.** The model's time started again, with exit code 0.
- **Cause.** The old name was written into the module without a check.
- **Fix.** An import stops if the new program lacks a saved variable that the source had after step 0.
- **Cost.** An extension must keep such a variable's name, even if it no longer uses it.
- **Test.** `test_extension_with_renamed_global_scalar`.
