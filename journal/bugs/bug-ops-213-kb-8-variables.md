# OPS-213, KB-8: a changed variable kept the old result

- **Found by:** An independent tester (a language model).
- **Symptom:** With `-x NAME` (OPS-213) or an inherited variable (KB-8), a resume and a finished job ignored a new value.
- **Cause:** Only values in the command line were part of the job's identity.
- **Fix:** The identity has a digest of the value of each `-x NAME`, unless it is a credential or names a private
  directory. Jobs of earlier formats lack those digests, and are not compared.
- **KB-8 stays open, and has no exact fix.** A refusal is right only if the result depends on the variable. Two starts
  that differ in `SLURM_JOB_ID` must both be accepted, and two that differ in `RATE` must not, and only the program tells
  them apart. It reads its environment from memory, with no system call. An interposed `getenv` or a protected page does not
  help: a shell, Python and Fortran's runtime copy or scan every variable at their start, and a program that prints its
  job's id reads that one too. What remains is a list of names, which is not exact, or the user's `-x NAME`.
- **Cost:** None.
- **Tests:** `test_exported_value_is_compared_unless_it_is_a_credential`; expected to fail: `test_inherited_value_is_compared`
