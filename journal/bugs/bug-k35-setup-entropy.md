# K35: set-up's `os.urandom` can be computed from the store (open)

- **Found by:** The project's own records.
- **Symptom:** Whoever can read `job.json` can compute what the program's own modules draw in set-up from `os.urandom`, `SystemRandom` or `secrets.randbits`.
- **Cause:** Every process of a rank must draw the same numbers, so they derive from a seed in the store.
- **Fix:** None. After the loss of all nodes only the store and the token remain. So the numbers are computable from the store, or depend on the token, or differ at a restore. The second makes a checkpoint unrestorable once a token file is lost with its machine, for every program that seeds with `secrets.randbits`, as NumPy's manual recommends. The third gives wrong results. Both are worse than this bug. `secrets.token_bytes` is not affected.
- **Cost:** None.
- **Test:** An expected failure in `tests/fleet/test_stored_secrets.py`.
