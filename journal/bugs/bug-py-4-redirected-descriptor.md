# PY-4: a restore undid `os.dup2(log, 1)`

- **Found by.** An independent tester (a language model).
- **Symptom.** The log ended at the fault.
- **Cause.** `abort_step` always reset descriptor 1 to the agent's pipe.
- **Fix.** It restores only what `mute` replaced. `rank/redirections.py` saves redirections that later steps make.
- **Cost.** None.
- **Test.** `test_standard_output_redirected_with_dup2`, `test_standard_output_redirected_by_later_step`.
