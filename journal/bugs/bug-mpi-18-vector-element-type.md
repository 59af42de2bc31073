# MPI-18: the `v` collectives accepted mismatched element types

- **Found by:** An independent tester (a language model).
- **Symptom:** `Gatherv` of float32 into float64 gave exit code 0.
- **Cause:** Their signature had no element type.
- **Fix:** It has one, unless the buffers are empty, bytes or structs, which match every type.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_mismatched_element_type_in_gatherv_is_an_error`
