# K26: the analysis of caches took over 90 s on a large program

- **Found by.** The project's own records.
- **Symptom.** With matplotlib's 140,000 lines counted as the program's own, a checkpoint did not end within 90 s.
- **Cause.** Each conditional block walked the functions that it calls again.
- **Fix.** The names that a function assigns, tests and calls are computed once. That program's checkpoint takes about 2 s.
- **Cost.** Reading its source still takes about 20 s after step 0, in each process, on a loaded machine.
- **Test.** `test_analysis_visits_called_function_once_for_all_blocks`.
