# K13: `--ignore-divergence` turned off every check

- **Found by.** The project's own records.
- **Symptom.** With the option, given for a timer, a changed input file gave other output with exit code 0. Every such error recommended it.
- **Cause.** One flag guarded the comparison of states and the checks of inputs, searches, lost output, the environment and unsaved variables.
- **Fix.** The flag only accepts a differing result of a repeated step. `--ignore-check NAME` turns off one other check, and each error names its own.
- **Cost.** A job that used the flag for another check needs the new option.
- **Test.** `test_ignore_divergence_keeps_input_check` and `test_each_exemption_keeps_other_checks`.
