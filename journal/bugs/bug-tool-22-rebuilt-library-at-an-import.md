# TOOL-22: `--restart-from` put a rebuilt library's variables at the old offsets (open in part)

- **Found by:** An independent tester (a language model).
- **Symptom:** An extension exited with 0 and wrong output after a C or Fortran library was rebuilt with one more variable, or with `-O2`.
  If set-up allocated an array of `step_count` items, it printed one message and dropped all native memory.
- **Cause:** Saved memory was matched by offset and size alone, and an import turned a mismatch into a message.
- **Fix:** A piece has a digest of each library's layout. If that differs, an import finds each variable by its symbol. A missing or
  ambiguous symbol, data that has only an offset, and an allocation of another size stop the job.
- **Still open:** Another type or order of fields at the same size, and another order of equal allocations. Symbols do not show them.
  To refuse every rebuilt library was rejected, since `--restart-from` is the way to continue with changed code.
- **Cost:** An import also stops if the memory without a counterpart is only scratch. Set-up hashes each library's symbol table.
- **Tests:** `tests/stored/test_rebuilt_libraries.py`, of which one is expected to fail
