# FILE-127: a closed file waited for as long as it had grown

**Found by** an independent tester (a language model): after 60 s of growth, the file was absent 25 s, three checkpoints and a stop later.

**Cause.** That wait bounded the rewrites of a growing file, since a store cannot append.

**Fix.** A file waits for twice its longest pause between two writes, and for nothing once a stop is recorded. Each premature write at least doubles that wait, so there are few.
To publish each file that no rank has open was rejected: a model that reopens its history for each record would have it rewritten each time.

**Tests.** The last three passing ones of `tests/file_storage/test_output_attributes.py`.

**Limit.** After a stop, a node publishes for at most `--failure-timeout`. What is left appears after the resume.
