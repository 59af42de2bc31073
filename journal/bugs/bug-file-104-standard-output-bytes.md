# FILE-104, FIELD-15: standard output had other bytes than the program wrote

Found by an independent tester (a language model): after 64 KiB without LF a CR became LF, and a last line without LF got one, so `gzip` rejected the stream.

- Cause: Lines travelled without their ends, and the printer added LF to each.
- Fix: A line keeps its last byte from the pipe to the printer and into the logs. An unfinished line gets an LF only on a terminal, whose progress bar would overwrite it,
  or before another rank's line. The order of two ranks' bytes is not defined, and a first attempt without that LF joined their last lines.
- Cost: Log batches have a new format. The reader adds the ends to earlier ones.
- Test: `test_binary_output_is_unchanged_through_faults`
