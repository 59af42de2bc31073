# FIELD-2, KB-18: `output/` lacked times, modes and empty directories

**Found by** an independent tester (a language model): `ls -t` selected an old restart file, and a generated script was not executable. The manual had stated KB-18.

**Cause.** A store knew only keys and bytes.

**Fix.** `put_guarded` takes the mode and the time, and a directory store applies them to the staged file, so a stale publisher cannot change them later. The file server gets them in the
name of the copy's source, without a further request. The final publication corrects the files whose bytes it keeps, and creates the directories. Each publisher sets the time
of every directory that it has changed, so the last one does. `failures/` gets the files' attributes too. Set-ID bits are dropped, and the owner keeps the access that a later publication needs.
`output/` itself has the mode 700. With `--share-output`, others get the owner's bits less the umask, since a file from `mkstemp` must stay shared as before.

**Test.** `tests/file_storage/test_output_attributes.py`.

**Cost.** A change of only the time or the mode rewrites a file during the run. S3, and a file server of an earlier release, keep no attributes.

**Links (KB-18).** A directory store gets a link to a directory of `output/` as a relative link, and one to an unchanged input as a link to the host's path. It is staged and fenced like a file.

The file server checks a path for links before it opens it, so a client that could create one in between could leave its job's directory. So a client has links only below `output/` and `unknown-output/`,
and a request that creates or moves one excludes the job's other requests that may reach those (`link_lock.py`). Heartbeats, the log and chunks never wait. The lock is one process's, so a directory must have one server.
The client stages an empty file for the fence, and never learns the name of the staged link. The cost is two requests for each link. A link to an input has the nodes' path, which the server's host may lack. Tests: `tests/store/test_shared_writes.py`.

**Open (KB-18).** S3 has no links, so there such a link is only named in a message.
An unmounted store has [its own file](bug-kb-18-unmounted-store.md).
