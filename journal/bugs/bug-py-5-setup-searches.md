# Set-up missed other ranks' files

Found by an independent tester (a language model).

- **Symptom.** A merge of all ranks' tiles in set-up had one tile, and a file of rank 0 above 16 MiB read as absent.
- **Cause.** All searches of set-up were exempt, as looking for an earlier run's files.
- **Fix.** Searches and files get the count of collective calls as their time, and `job.run` stops if a search missed an earlier file. Rank 0's empty files are shared, and a stale copy is withdrawn.
- **Later fix.** Messages and the collective calls of other communicators are counted for each channel, and order a search after a file too.
- **Regression,** found by another tester: a `glob` from which each rank selected its own file was refused. The filter in the source is now evaluated for the names with other ranks' numbers.
- **Regressions of that,** found by a third tester: the evaluation added keys to a `defaultdict`, and a selected name was widened to a pattern that the filter rejects. A filter now gets only inert values, and only the selected name is reported. After messages alone, a wildcard that all ranks use now counts only if they read or count its matches.
- **Cost.** One more reduction at `job.run`. A chain of messages through a third rank does not count as synchronisation.
- **Test.** `tests/end_to_end/test_missed_files.py`, `test_setup_merges_files_of_all_ranks`.
