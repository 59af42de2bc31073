# MPI-14 and EXEC-15: a struct of one datatype was padded

- **Found by:** An independent tester (a language model).
- **Symptom:** An extent of 40 bytes instead of 36, and wrong data.
- **Cause:** Every struct was rounded up to its alignment.
- **Fix:** A struct whose members are all the same datatype is an hindexed type, as measured on MPICH 4.3.2 and 5.0.2.
- **Rejected:** No padding whenever a member has explicit bounds: MPICH does pad such a struct if its members differ.
- **Cost:** None.
- **Test:** `tests/comm/test_conformance.py`, `test_struct_keeps_extent_of_resized_member`; `tests/compiled/test_routine_conformance.py`, `test_struct_of_a_resized_type_keeps_its_extent`
