# HID-48: the rehearsal sometimes stopped a step that reads back its output

- **Found by.** CI, in one of three runs of the same commit.
- **Symptom.** Without a fault, "rank 0 computed a different state['u'] when another process repeated step 167".
- **Cause.** A replica reads the output files as later steps have left them, so its difference proves nothing without a control. After a replica had raised, as one does on a half-written file, the rehearsal was repeated without a control. That difference was fatal if the repetitions with a control did not show it again, or if the job had no steps left for them. The test below forces this sequence and gives the same message; the run in CI left no record of its sequence.
- **Fix.** If a replica has read output, its difference counts only beside a control that read the same files and computed another state. A replica reports such a read with each state, so an exception in a later step does not lose it.
- **Cost.** None.
- **Test.** `test_difference_from_later_output_is_not_fatal_without_control`
