# STORE-18: a token in a provisioning command reached the store

- **Found by:** An independent tester (a language model).
- **Symptom:** `status.json` and `status` showed the text of `--request-command`.
- **Cause:** The resume command masked only `--notify-command`, and copied every `TIDEOVER_` variable but two.
- **Fix:** It masks every command, and has only the variables that are options.
- **Cost:** The operator fills in those commands at a resume.
- **Test:** `tests/fleet/test_stored_secrets.py`
