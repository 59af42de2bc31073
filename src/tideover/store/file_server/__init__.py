"""`tideover store serve` and its client: a directory store behind a subset of the S3 protocol."""
