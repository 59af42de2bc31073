# CORE-19: an agent exited with SystemError while it checked the program

- **Found by:** An independent tester (a language model).
- **Symptom:** Once in 31 runs under load: `AST constructor recursion depth mismatch`.
- **Cause:** Two threads called `ast.parse`, whose counter Python 3.11.7 shares between threads.
- **Fix:** A lock.
- **Cost:** None.
- **Test:** `test_concurrent_scans_of_the_program_agree`
