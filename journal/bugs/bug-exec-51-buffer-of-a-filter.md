# EXEC-51: a restart lost the lines in the buffer of a wrapper script's filter

- **Found by:** An independent tester (a language model).
- **Symptom:** With the client and `model | grep DIAG >> log`, lines were missing after a notice, with exit code 0.
- **Cause:** A checkpoint examined only the streams of the MPI process.
- **Fix:** It also examines each process that reads a pipe. Data for an output file that stays in its buffer for 5 s stops the job.
- **Open,** found by a second tester: a filter that writes to a pipe, and the own buffers of `awk` and `perl`. No further fix was
  tried. `test_lines_in_the_buffer_of_an_inner_filter_are_not_lost` is expected to fail.
- **Cost:** Such a filter needs `stdbuf -oL`.
- **Test:** `test_lines_in_the_buffer_of_a_wrapper_scripts_filter_are_not_lost`
