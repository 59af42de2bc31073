# K34, K35 and K36: secrets in the store, and repeated requests (open)

- **Found by:** The project's own records.
- **Symptom:** An image holds a secret whose name no pattern matches (K34). Set-up's `os.urandom` can be computed from `job.json` (K35). The file server executes a captured request again (K36).
- **Cause:** Patterns of names; a seed in the store; signatures without a nonce.
- **Fix:** None yet. The designs below were considered and not built.
- **Rejected:** K34: to withhold every variable hides parameters from libraries' constructors, and lets a child process see another node's values, which changes results. K35: a key derived from the token makes a checkpoint unrestorable once a default token file is lost, for any program that seeds with `secrets.randbits`. K36: the server cannot refuse a signature that it has seen, since equal requests within one second share it. A nonce as the session token is untried.
- **Cost:** None.
- **Test:** Expected failures in `tests/fleet/test_stored_secrets.py`.
