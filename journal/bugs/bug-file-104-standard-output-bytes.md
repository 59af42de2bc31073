# FILE-104, FIELD-15: standard output had other bytes than the program wrote

Found by an independent tester (a language model): after 64 KiB without LF a CR became LF, and a last line without LF got one, so `gzip` rejected the stream.

- Cause: Lines travelled without their ends, and the printer added LF to each.
- Fix: A line keeps its last byte from the pipe to the printer and into the logs. Only a terminal gets a further LF, since the progress bar would overwrite the line.
- Cost: Log batches have a new format. The reader adds the ends to earlier ones.
- Test: `test_binary_output_is_unchanged_through_faults`
