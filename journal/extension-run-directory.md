# An extension's run directory is the source's tree, laid over the host again

## Problem

The import rebuilt the run directory from a list of changed paths and a list of removed ones. Neither said what a directory shows of the host, so
`rm -r INPUT; mv RESTART INPUT` revived old files, and a renamed input directory was refused. Three independent testers (language models) found that separately.

## Options

| Option | Result |
|---|---|
| Copy the source's tables as they are | Inode numbers, entry owners and stripes depend on the group count, which may change. The source's input records would have to stay too. |
| Carry each directory's `host_path` over | Exact for the source's files. But a moved directory would read the host's old path forever, and a file staged in a recreated directory is invisible. |
| Walk the whole tree from the tables and the source's input records, and store its difference from those records | Chosen. |

Every imported directory shows the host at its own path. A removal is each name that the source's records have and its tree lacks, and a moved input is copied.
A removal is dropped if this machine's file provably is another one: by its type, size, link target or digests. Times prove nothing, since a copy of the
launch directory has other ones. So a staged file is seen as on a plain directory, and what stays hidden although it is new is named.

The result depends on the importing machine, so the first commit's id is a digest of the files.

Under `job.run`, set-up runs first and may create directories that the source lacks. The source's steps may have removed them, or a changed program may need them.
Listing all directories at each `job.run` would cost every job a walk of its launch directory, and a removal entry for each `rmdir` would grow without a bound. The server
therefore keeps up to 256 former names for each directory and group. Beyond that the question is refused by name.

## What failed

The random test (`tests/archive/test_run_directory.py`) found a further bug with its eighth seed: after an extension had renamed an imported directory, `output/` lacked the
inputs in it. Further seeds found that the publication failed if the host had a file at such a directory's path, and that set-up's directory returned if steps had replaced
its parent: former names are now also kept by the input directory's inode. A restore keeps `st_dev` but not the devices of `/proc/self/maps`, so mappings are told apart by the kernel's names.

Reading found another bug: an imported directory had a new inode number, which the names of a hard-linked input below it did not have.
