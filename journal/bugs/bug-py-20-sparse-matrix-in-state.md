# PY-20, TOOL-9: a sparse matrix in the state crashed the job

- **Found by.** An independent tester (a language model).
- **Symptom.** `KeyError` after step 0.
- **Cause.** The search listed an object of the state as a library's opaque object.
- **Fix.** Objects of the state are not listed.
- **Cost.** None.
- **Test.** `test_sparse_matrix_in_state`.
