# COMPAT-1: a Veros job that an earlier release had stopped could not be resumed

- **Found by.** An independent tester (a language model).
- **Symptom.** The resume was refused with a difference in `module tideover.veros.runner`.
- **Cause.** The adapter's source was part of the job's identity, and fixes had changed it.
- **Fix.** Only the libraries that the adapter imports count. The digests in earlier jobs are ignored. The examples are programs and still count, so a test compares their identities with the releases'.
- **Cost.** None.
- **Test.** `test_veros_resumes`, `test_example_has_the_identity_of_the_release`.
