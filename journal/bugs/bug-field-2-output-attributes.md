# FIELD-2, KB-18: `output/` lacked times, modes and empty directories

**Found by** an independent tester (a language model): `ls -t` selected an old restart file, and a generated script was not executable. The manual had stated KB-18.

**Cause.** A store knew only keys and bytes.

**Fix.** `put_guarded` takes the mode and the time, and a directory store applies them to the staged file, so a stale publisher cannot change them later. The file server gets them in the
name of the copy's source, without a further request. The final publication corrects the files whose bytes it keeps, and creates the directories. Each publisher sets the time
of every directory that it has changed, so the last one does. `failures/` gets the files' attributes too. Set-ID bits are dropped, and the owner keeps the access that a later publication needs.
`output/` itself has the mode 700. With `--share-output`, others get the owner's bits less the umask, since a file from `mkstemp` must stay shared as before.

**Test.** `tests/file_storage/test_output_attributes.py`.

**Cost.** A change of only the time or the mode rewrites a file during the run. S3, and a file server of an earlier release, keep no attributes.

**Open (KB-18).** A link to a large input or to a directory is still only named in a message. A store refuses every path with a link, so that a client of the file server cannot leave its job's directory.
An unmounted store has [its own file](bug-kb-18-unmounted-store.md).
