# KB-67: `--pre` and `--post` changed three variables of the program

Found by a reviewer (a language model) of `df58a738`.

- **Symptom.** With `-env IFS : -env OPTIND 5 -env PPID 7` and `--pre`, the program got other values.
- **Cause.** The shell around the program sets those at its start.
- **Fix.** `env` sets them again, as it does the names that are no identifiers.
- **Cost.** None without such a variable.
- **Test.** `test_program_gets_the_variables_that_a_shell_resets`.
