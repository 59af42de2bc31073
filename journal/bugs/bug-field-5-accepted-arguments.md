# FIELD-5: arguments that the linked library accepts were fatal

- **Found by:** An independent tester (a language model).
- **Symptom:** A count of 0 with `MPI_DATATYPE_NULL` or an uncommitted type failed in a program of MPICH, and `MPI_SUM` on `MPI_BYTE` in one of Open MPI.
- **Cause:** The engine followed the standard.
- **Fix:** It follows the libraries. Of 27 probed calls, MPICH 4.3 and 5.0 ignore the type in empty point-to-point transfers, `Bcast` and `Alltoallw`. Of 300 pairs of a type and an operation, Open MPI 5 adds seven for `MPI_BYTE`, as for an unsigned char.
- **Not followed:** MPICH 4.3 accepts `LAND` and `LOR` on floating-point types but leaves the output unchanged, and 5.0 rejects them. Open MPI compares `MPI_OFFSET` and `MPI_CHARACTER` as unsigned.
- **Cost:** One test of the count in each transfer.
- **Tests:** `test_empty_message_needs_no_datatype`, `test_linked_library_decides_which_arguments_are_valid`
