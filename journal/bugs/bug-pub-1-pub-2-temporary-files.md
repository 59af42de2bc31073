# Temporary files that became output lost or repeated records

Found by an independent tester (a language model).

- **Symptom.** A merge of snapshots from a `mkdtemp` directory had 14 of 20 records. A `mkstemp` log that a step renamed into the output had repeated lines.
- **Cause.** Temporary files neither moved nor rolled back, and only a read of a log was checked.
- **Fix.** A piece has the temporary files that steps have changed, open and unnamed ones included, up to 16 MiB. It names the others, and their use after a fault is an error, as is a rename of an outside log into the output.
- **Rejected.** An error alone: it would come after the last step, and a listing for a merge looks like one for a clean-up.
- **Cost.** Each checkpoint reads and holds those bytes, scratch included. A lost larger file is still reported only at its use.
- **Test.** `tests/rank/test_temporary_files.py`, and two tests in `tests/compiled/test_public_reports.py`.
- **Found later, with new programs.** A write through a mapping left the timestamp alone, so an open file is now always saved, and a `numpy.memmap` of any size is saved as a variable, which needs memory for it. A rehearsal's opens counted as the running step's, which stopped programs that write NetCDF files to a temporary directory; the monitor now skips them.
