# HID-48: the rehearsal sometimes stops a step that reads back its output (open)

- **Found by.** CI, in one of three runs of the same commit.
- **Symptom.** Without a fault, "rank 0 computed a different state['u'] when another process repeated step 167".
- **Cause.** Not confirmed. The replicas probably read the file after later steps had changed it, and agreed with each other by chance.
- **Fix.** None was tried.
- **Test.** `test_step_that_reads_back_its_output_is_not_refused`, an expected failure that usually passes.
