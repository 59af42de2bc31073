# TOOL-4: a resume from the first release gave a wrong result

- **Found by.** An independent tester (a language model).
- **Symptom.** A program with a variable outside the state, or an open input, finished with other bits.
- **Cause.** An absent section counted as "nothing changed".
- **Fix.** After such a load, a rehearsal restores only the state, and a difference stops the job. To stop at any changed variable would
  have refused correct programs with timers and work arrays.
- **Cost.** One more rehearsal. A variable that reaches only output files, or none of its steps, is still missed.
- **Test.** `test_resume_after_upgrade_is_exact_or_refused`.
