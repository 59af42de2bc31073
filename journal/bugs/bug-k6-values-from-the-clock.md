# K6: a value from the clock in set-up changed at a replacement

- **Found by.** The project's own records.
- **Symptom.** A seed from the clock or a process id, outside the state, gave other results after a reclaim unless step 0 showed it.
- **Cause.** A piece held only what steps had changed, and each process ran set-up again.
- **Fix.** The source shows which identifiers such a call can reach. A piece holds their numbers, arrays and generators.
- **Rejected.** Comparing all initial values stops programs with `numpy.empty`. Restoring all would store credentials, and replace
  descriptors and scratch paths. For that reason text first stayed each process's own.
- **Cost.** One more pass over the source, and such arrays in every piece.
- **Test.** `test_k6_values_from_clock_and_process_id_survive_reclaim`.
- **Second fix.** Text and paths from the clock or a UUID are restored too. So are dates and tuples, which had been saved only by their
  names. Still open: text that names a path outside the output directory, that may be a credential, or that also depends on the environment,
  a process id or a child. Restoring that would point to another process's files, or store a secret. Test:
  `test_text_and_date_from_clock_survive_reclaim`.
  A tester then found that a restored run id no longer named its logger, so text in a key or in a logger's name stays each process's own too.
  Another found that this split a history file whose stamp was also in the name of a logger. A logger's name now counts only if a step, or a
  second call, passes the text to `getLogger`. The same test shows it.
- **Third fix.** A value that set-up passed to `append`, `add` or the like was not followed, so its container was not restored. Test:
  `test_values_from_clock_that_setup_inserts_survive_reclaim`.
- **Fourth fix.** A stamp that named both a scratch directory and an output file split that file at a takeover. It is now restored. Test:
  `test_stamp_in_names_of_output_file_and_scratch_directory_survives_reclaim`. Other such text stays each process's own, since the original's
  directory may be on a lost disk, and most programs use it only for scratch.
  A tester also found that two loggers of one set-up counted as a second lookup. Calls now count once per function and side of `job.run`.
  Test: `test_stamp_in_names_of_two_loggers_survives_reclaim`.
- **Regressions of those two.** An independent tester (a language model) found correct programs that failed after a reclaim. One inserted
  date made all items of a command line restored values, so a container now counts only if all of its items are affected. A restored stamp
  gave another path than set-up's variable had, so it stays each process's own if steps build that path again. Tests:
  `tests/hidden_state/test_setup_stamps.py`.
- **Fifth fix.** `options.setdefault("seed", time.time_ns())` now counts as an assignment to that key, and to no other item. Test:
  `test_stamp_from_setdefault_survives_reclaim`.
