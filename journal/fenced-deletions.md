# A deletion is fenced by the creation of the next job

**Problem.** `clean`, `--delete-job` and `--fresh` checked the job's id and then deleted many keys. Suspended in between, they deleted the chunks (OPS-106) or the
output (OPS-212) of the job that had replaced theirs. A lease does not help: its holder cannot know that it has been suspended.

| Option | Result |
|---|---|
| The job's id in each key | It cannot cover `output/`, `inbox/` and `job.json`, nor jobs of earlier formats. |
| Check before each key | One request can still be stale, and it may be that for `job.json`. It is the fallback below. |
| Delete with `If-Match` | A job that is run again writes the same bytes, which have the same ETag. Only a versioned bucket has version ids. |
| **Announce, check, delete; the next job invalidates what was announced** | Chosen. No key changes. |

The announcement precedes the check, which passes only while the old record 0 exists. The next record 0 is created after that one is gone, and after a fence. So the fence sees each announcement whose check has passed.

| Store | Announcement | Each deletion | Fence |
|---|---|---|---|
| Directory | A directory in `.tideover-staging/` | A rename into it | Removes it |
| File server | The server does the same in its directory, and checks the id itself. | | |
| S3 | An object whose name has a deadline, for up to 256 keys | A presigned request, which the service refuses after that deadline | Waits until the service's `Date` has passed it |

The deadline is that of the signature, and the service compares it with its own clock, so the clocks need not agree. The mark `is_deleted` is a guarded write, which the same fence aborts.

**Cost.** Three listings when a job is created. After a deletion on S3 was killed or suspended, the next job waits for up to 10 s (60 or 1,000 s if no request succeeded within the shorter time).

**What remains.** Without room for the announcement, with a bucket policy that denies presigned requests, or with the file server of an earlier release, the job's id is checked before each key,
so one request is not fenced. S3 checks the deadline when a request arrives, so this assumes that it does not apply an accepted DELETE seconds later, as for guarded writes.
