# EXEC-44: an input that a wrapper script edits became an output file

- **Found by:** An independent tester (a language model).
- **Symptom:** The first reclaim failed the job, or `--restart-from` kept the source's namelist in place of a new one.
- **Cause:** The inputs' signatures were taken before the wrapper ran.
- **Fix:** An input that has changed by `MPI_Init` is saved with the restart files. It is not published, and
  `--restart-from` omits it.
- **Failed attempts:** To supply the original at each launch undid an edit that the wrapper makes only once, as a second
  tester showed.
- **Later fixes:** A third tester showed two wrong results. The restart check again compares an input that both launches have
  edited, so an edit that accumulates stops the job. `--restart-from` stops if the wrapper does not edit the new copy.
- **Open:** An input that the wrapper removes only once returns at a restart. No fix was tried: a wrapper that reads and removes it at
  each launch needs it again.
- **Cost:** One more fence at each launch in a shared directory.
- **Test:** `test_input_that_a_wrapper_script_edits_is_no_output`
