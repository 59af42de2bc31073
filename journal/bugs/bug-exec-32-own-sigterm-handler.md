# EXEC-32: SIGTERM to a whole node reached a model's own handler, or a child from `vfork`

- **Found by:** An independent tester (a language model), in a check of the fix for EXEC-34.
- **Symptom:** A model that stops cleanly on SIGTERM finished early, and a child's output was missing. Both with exit code 0.
- **Cause:** The model's handler replaced the action that discards the signal. `vfork` bypasses the client's hooks.
- **Fix:** With images, the client runs that handler only for a signal from the model or its child, and the page faults
  of reaped children show any kind of child. With restart files, a driver that gets the signal ends a model if it or a
  child does not ignore it, so the job rolls back. SIGINT is treated alike.
- **Later fixes:** With images, the client also filters `sigset`, `sigpending` and the `sigwait` calls. With restart
  files, a model that blocks the signal or has just reaped a child rolls back too.
- **Children first:** Once children no longer ignored the signal (EXEC-23), another tester lost a file by signalling them before the
  driver. The driver now waits 1 s for its own signal after a background process has ended by one, and after the exit of a model that
  has just reaped a child.
- **Cost:** With restart files, such a model loses the work since the last commit.
- **Tests:** `test_own_handler_of_sigterm_does_not_end_the_run`, `test_reaped_child_from_vfork_is_started_again`,
  `test_model_that_polls_for_sigterm_does_not_end_the_run`, `test_client_model_rolls_back_if_it_has_just_reaped_a_child`

## Children first, in any step

- **Found by:** An independent tester (a language model). A checkpoint between the two signals lacked the command's file.
- **Fix:** In all modes, a checkpoint and the exit wait 1 s for the signal if the model has reaped a child shortly before.
- **Cost:** That second. With images it applies to any child since the last checkpoint. With `--checkpoint-interval 1s`, a tester's
  model with a command in each step ran about seven times slower.
- **Open:** A longer gap. No wait covers every gap, and under `mpiexec` a model also continues after its command is killed.
- **Tests:** `test_no_checkpoint_follows_a_child_that_got_the_signal_first`,
  `test_model_rolls_back_if_its_child_gets_the_signal_first`
