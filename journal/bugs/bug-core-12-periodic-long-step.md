# CORE-12: a periodic long step made a notice repeat steps

- **Found by:** An independent tester (a language model).
- **Symptom:** With every 100th step taking 5 s, a notice of 15 s lost all steps since its start.
- **Cause:** The last safe moment used the mean of about 8 steps.
- **Fix:** It also allows for the longest step of the last six hours. The first long step of a job cannot be foreseen.
- **Cost:** Without a replacement, such a job pauses that much earlier.
- **Tests:** `tests/simulation/test_long_steps.py`
