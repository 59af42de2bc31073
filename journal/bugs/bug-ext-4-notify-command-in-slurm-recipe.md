# EXT-4, KB-52: `slurm.sbatch` exposed the notify command, and gave its message to a shell

Found by an independent tester (a language model): a webhook's URL was in each rank's environment, and so in each image.

- Cause: The recipe copied the command to a variable that is not hidden, and ran it with `eval`. That also expanded `$TIDEOVER_EVENT_MESSAGE` in the manual's own
  example before its `sh -c` read it, so the program's text was executed (KB-52).
- Fix: The recipe appends the user's words to its own command, which `exec`s them. There is no second variable and no `eval`. `SLURM_JWT` is hidden too.
- The rest of KB-52 is no bug: tideover passes the message only in a variable. A shell splits an unquoted variable into words, but does not execute it.
- Test: `test_command_is_hidden_from_ranks_and_the_message_stays_text`
