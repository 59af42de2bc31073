# PY-10: a restore lost a file's `newline`, and the lines buffered before `gc.freeze`

- **Found by.** An independent tester (a language model).
- **Symptom.** Wrong line ends after a reclaim; 109 of 200 lines.
- **Cause.** The stream's description lacked `newline`. `gc.get_objects` omits frozen objects.
- **Fix.** The description has it. `live_objects.py` unfreezes for the search.
- **Cost.** A program's `gc.freeze` lasts only until the first search.
- **Test.** `test_file_opened_in_later_step_keeps_newline_argument`, `test_log_opened_before_gc_freeze`.
