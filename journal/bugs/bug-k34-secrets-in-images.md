# K34 and PUB-10: a pattern decided which variables an image held

- **Found by:** The project's own records (K34), and an independent tester, a language model (PUB-10).
- **Symptom:** An image held any secret whose name the pattern missed (K34). A parameter whose name it matched became empty at a resume, with exit code 0 (PUB-10).
- **Cause:** A name shows neither whether a value is secret nor whether the result depends on it.
- **Fix:** The model gets all variables, and keeps their values. A capture replaces each value by zeros and stores it encrypted with a key from the token, unless its name is on a list of public ones. With another token a node supplies the values whose digests match, and a use of any other stops the job. `TMPDIR` comes from each node.
- **Rejected:** Withholding every variable that the model has not read. A child process would then see another node's values, and stopping at each `system` call would stop ordinary models, since some variable differs on most nodes.
- **Cost:** A rotated credential no longer reaches a running model, as under `mpiexec`. A guess of a value can be tested against its digest. A library's copy of a value is stored, and so are the images of jobs that an earlier release started.
- **Test:** `tests/compiled/test_image_environment.py`
