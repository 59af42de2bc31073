# A log outside the output directory got repeated lines

Found in the project's own records.

- **Symptom.** 274 lines instead of 200 after a kill, and 201 with no fault. An open log lost its buffer at a takeover.
- **Cause.** Nothing flushed such a log, and every spare and every repeated step appended to it again.
- **Fix.** A piece has each log's size after a flush. After a restore the monitor answers opens with a substitute file, and forwards only the lines that are not in the log beyond that size. A repeated set-up's appends are discarded.
- **Regression.** At first a spare mapped the substitute of a file that it opened with `"a+b"`. A readable open now gets one only if the file is text.
- **Later fixes.** Lines are compared without their timestamps and durations. Ignoring all numbers was rejected, since another rank's row could then replace one that was lost in a buffer. Repeated steps also rotated a log again (found by an independent tester (a language model)): a digest now finds the checkpoint's position in a rotated part, and `logging` does not rotate during the repetition.
- **Regression,** found by another tester: a model's times and speeds were ignored too, so new lines matched another rank's and were lost. A time now counts only if it is the current one, and a duration only after a word such as `took`.
- **Rejected.** Truncation: ranks capture at different times, and other programs may append too, so it would destroy their lines.
- **An older log.** If a lost step was the first to append to it, no piece has its size. That size and the time are now an extended attribute of the log until `job.run` returns. A search for the first repeated line could instead find an earlier run's, and would then drop all new lines.
- **Before the first commit** the offset of a rank's first append is such an attribute too, with the job's id.
- **gfortran** opens a log like an input or a scratch file, so a substitute could discard data that the program needs. A Python rank's file now gets one once a step was seen to append to it. Before that nothing tells them apart, and a unit that stays open cannot be flushed or reopened.
- **No fix is possible** for equal lines of two ranks, or for lines that differ in other text: the log does not show who wrote a line.
- **Cost.** Up to three more calls to the monitor per checkpoint for a rank with such a log. Forwarded lines can be one checkpoint late. Still repeated: the cases in the manual.
- **Test.** `tests/rank/test_outside_logs.py` and `test_outside_logs_equal_those_of_mpiexec`.
