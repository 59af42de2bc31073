# A stale numba cache on one node changed the output

Found by an independent tester (a language model).

- **Symptom.** After a takeover, a `cache=True` function used the old value of another module's constant.
- **Cause.** numba checks only the function's own file.
- **Fix.** The program's own functions are cached in the instance's directory. A key made from the job's identity was rejected, since a constant may come from any file or variable.
- **Cost.** Each launch and replacement compiles them. Libraries keep their caches.
- **Test.** `tests/node/test_numba_cache.py`.
