# TOOL-18: `status` gave a resume command that had to fail

- **Found by:** A lead from reading the code.
- **Symptom:** After a permanent failure, `status` printed the resume command with no word of `--ignore-divergence` beside it.
- **Cause:** The status did not have the kind of the failure.
- **Fix:** It has `has_permanent_failure`, and the advice names the option. The command itself omits it, since the user must judge the difference.
- **Cost:** None.
- **Test:** `tests/cli/test_resume_advice.py`
