# EXEC-25: `MPI_Get_elements` refused a struct

- **Found by:** An independent tester (a language model).
- **Symptom:** The job stopped.
- **Cause:** Datatypes kept no element sizes.
- **Fix:** They keep the pattern of their fields.
- **Cost:** None.
- **Test:** `tests/compiled/test_routine_conformance.py`, `test_get_elements_accepts_a_struct`
