# Independent tests of `bba3f8ca`, and of its fixes

All testers were language models. Each bug has a file in [`bugs/`](bugs).

## Of the release

Three testers had about 40 minutes each, and the list of the known bugs. They found 49 further ones, nearly all by reading the code behind a promise.

| Part | Bugs | The worst |
|---|---|---|
| The core | 11 (CORE-201 to CORE-211) | A gateway's maintenance page, Ctrl-Z or a stalled terminal revoked a commit. |
| MPI, images and files | 17 (RANK-201 to RANK-213, FILE-201 to FILE-204) | Equal process ids on all nodes; two further kinds of commit that could not be restored |
| The operator's commands | 21 (OPS-201 to OPS-221) | A suspended deletion removed the next job's output. |

Their random faults gave no wrong result: seven campaigns on MinIO, with full stores and disks, and a self-checking load through 98 takeovers and 12 rollbacks.

## Of the fixes

Six further testers each read one group of fixes and tried to break it, and then fixed what they had found. Nobody else has tested those last fixes.

| Group | Bugs | Of those, caused by a fix |
|---|---|---|
| The core | 5 | 3 |
| MPI, with [MPICH's test suite](mpich-test-suite.md) | 7 | 2 |
| Images and tracing | 3 | 1 |
| Files and inputs | 4 | 4 |
| Extensions and upgrades | 8 | 8 |
| The store | 6 | 2 |

So a fix often broke an ordinary case beside it, mostly by a new refusal or a new wait. The existing tests had caught only one of these 20.
