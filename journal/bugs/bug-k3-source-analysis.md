# K3, K26: the source analysis gave wrong results, and could take minutes

- **Found by.** The project's own records.
- **Symptom.** Four wrong results in one day, and over 90 s for a program of matplotlib's size.
- **Cause.** A gap in the analysis kept a stale value, and each block's analysis walked the whole call graph.
- **Fix.** A gap now gives a placeholder that stops the job. So the analysis may end after three levels of calls.
- **Cost.** A cache that is filled from deeper calls is not recognised. The time for a large program was not measured again.
- **Test.** `test_analysis_of_a_block_follows_a_bounded_number_of_calls`.
