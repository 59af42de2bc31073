# Inputs without `--input`: the first record in the store is final

**Problem.** K9, EXEC-4, FILE-5: a changed, removed or new input gave another result, silently.

| Option | Why not |
|---|---|
| Digests only in each group's piece, as in the probe | A rollback forgets them, and two groups can read two versions. |
| One record per name in the store | Each temporary file and each failed search of `ld.so` would cost a request. |
| Every directory at its first use | A replacement with an empty mount point would define the directory as empty. It is used only outside the launch directory. |
| Hashing all inputs | Hours for terabytes (projected). The smallest 512 MiB are hashed at the launch, the rest in spans of 16 MiB at the first read. |
| Storing each file below 16 MiB | Forcing in files of 10 MB would be copied whole. There is a total. |

**Chosen:** a walk at the launch, and create-if-absent records for directories and spans. The piece repeats the records that the group
has used, so a restore needs no store. Records belong to the run that launched the job. Otherwise a user who had forgotten a file
before the first checkpoint could never add it.

`STOP` comes through `inbox/` in the store, since a file on one node's disk is not on the others.

## What stays an assumption

An unread span without a digest is accepted if size and modification time match. On the machine that made the record the change time
must match too, which `touch` cannot set. Inode numbers alone were considered for that test, but equally provisioned machines have
equal ones, so it includes the boot id. A directory outside the launch directory is whatever the first node to use it had.

## Read-only directories

A `find` of `/usr` and the Python prefixes took 3.6 CPU s for 185,000 files (measured), at each join, and sizes alone prove little.
The installers' databases are compared instead. That misses hand edits and RPM.
