# MPI-19: an unversioned DLPack array was no receive buffer

- **Found by:** An independent tester (a language model).
- **Symptom:** It was refused as read-only.
- **Cause:** NumPy takes an unversioned capsule as read-only.
- **Fix:** It is writable, as in mpi4py.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_unversioned_dlpack_array_is_a_receive_buffer`
