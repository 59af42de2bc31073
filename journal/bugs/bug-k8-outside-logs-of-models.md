# K8 with the client or markers: a rollback repeated records in an outside file

- **Found by:** The project's own records.
- **Cause:** The [substitutes for logs](bug-k8-repeated-log-lines.md) were used only for Python programs.
- **Fix:** A model's opens with `O_APPEND` get them too.
- **Open:** gfortran opens a log like an input, and a substitute would hide the growth of a real input. A new start-up
  line ends the repetition, so the lines after it are repeated.
- **Cost:** After a rollback, lines can reach the file one checkpoint late.
- **Test:** `test_rollback_repeats_no_record_of_an_outside_file`
