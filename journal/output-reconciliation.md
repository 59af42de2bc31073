# `output/` of a sandbox: compare bytes at the finish, and delete nothing before it

**Problem.** STORE-23 and K19: the release trusts receipts, which a backup can make older or newer than the files.

| Option | Why not |
|---|---|
| Publishing only at the finish | It closes K19, but a job of weeks would show nothing in the documented directory. |
| Receipts with each object's identity | `rsync --inplace` keeps the inode, and S3's time has whole seconds. |
| Each group publishing its own files at each commit | A file's name and stripes are on any groups, so each would read all manifests: 3 million requests per commit at 1,000 groups (projected). That is done once, at the finish. |
| Deleting at a resume | See below. A resume rewrites missing and changed files only. |

**Chosen:** the final publication fences earlier writers, reads each file back, and rewrites what differs. Receipts only decide whether a
surplus file is deleted or moved to `unknown-output/`. It costs one read of what was published earlier. A copy of a finished job is
compared in the same way by `tideover run`. A finished job that is restored in place is not recognised as a copy.

## Why nothing is deleted before the finish

A node checks that it is current, and is suspended before it sends `DELETE output/a`. The job goes on, creates `a` again with any
bytes, publishes it and finishes. The node wakes, and the file is lost. A write can be fenced, since it is staged before the check.
A delete has no staged state, and a condition on the ETag passes if the bytes are equal. The final publication deletes only paths that
its commit lacks, so a late delete changes nothing.

## K19 is an assumption about the store

Suppose that a store may complete an upload at any time after it has confirmed the abort. Let a running job publish `a`, which the
program later removes, and let the completion come after the last node has exited. The key is absent before the upload and after the
delete, so no condition on it separates the two, and no client is left to act. Any design that writes to `output/` a path that may
later be removed therefore fails. So the store must order a completion and an abort, as directories, the file server and MinIO do.
