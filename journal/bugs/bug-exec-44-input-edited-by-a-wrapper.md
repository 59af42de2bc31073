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
- **Cost:** One more fence at each launch in a shared directory.
- **Test:** `test_input_that_a_wrapper_script_edits_is_no_output`

## Removals and restart flags

- **Open:** An input that the wrapper removes only once returns at a restart. To remove an unchanged copy in `MPI_Init` was undone: a
  tester's wrapper removed the warm start's namelist at a cold start, and the restarted model then ran on its defaults. Test:
  `test_input_that_a_wrapper_script_removes_once_stays_absent` (expected to fail).
- **Failed attempt:** To remove that copy at the first boundary, after the start-up has read it. That test passed, but a model whose
  warm start reads its namelist in a later step gave wrong output with exit code 0. Both models open the same file in the same
  step, so only a run from the job's beginning tells them apart. A stop instead would hit that correct model too.
- **Regression,** found by a fourth tester: the comparison stopped a wrapper that sets a restart flag. A third trial now starts
  with the first one's edit, and the job stops only if that changes again. Test:
  `test_wrapper_script_may_set_a_restart_flag_in_an_input`.
- **Open:** Without trials, an edit that accumulates goes unnoticed. A comparison before and after one launch cannot tell it from
  a flag or a start step, and a second launch would repeat the outside writes. No fix was tried. Test:
  `test_edit_that_accumulates_is_reported_without_a_trial` (expected to fail).
