# The upgrade of released jobs

## Problem

A released Python piece is a difference from a live process after step 0, so it cannot be converted offline. Its loaders were
about 11,000 lines (projected by the design review), and the mechanisms for the client and markers about 4,900 more (measured). Every
stopped job must still end with the same bits. `abdf0b4d` is the last commit that has those mechanisms.

## Options

| Option | Result |
|---|---|
| Keep the loaders | Rejected for their size. |
| A bridge commit that writes images | Not built. It freezes a writer of a format that still changes, so every later change of images would need a new bridge. |
| A section of the piece that the supervisor hands to the rank | Not built. A cut before the launch writes new pieces, which would have to carry the section. |
| **An initial commit whose run directory holds what to load** | Chosen. The protocol and the supervisor are unchanged, any cut carries the files, and the released output chunks are referenced without a copy, since both formats name a chunk by its XXH3-128. `--restart-from` uses the same commit. |
| **The pinned loaders as a library inside the new rank** | Chosen for outside variables. Main has only the order of the calls, in `pinned_loader.py`, and the final code writes the image. |
| **The pinned commit finishes the job** | Chosen for the rest. Native memory needs the earlier allocator hooks, temporary files the file monitor, and late imports the replay of messages. |

## Order of the writes

Chunks, the bundles, `job.json`, and then one record. With the record first, an earlier release would revoke the commit that it cannot
load and start from step 0. The first design revoked memory commits after `job.json`: a late agent then saw another tail, derived
another checkpoint id, and could overwrite a complete upgrade with an incomplete one. Revocations now precede the decision, and an
upgrade appends exactly one record.

The leases are not in `imports/`, since a lease there counts as a running job, and a second agent would refuse the upgrade.

The released checkpoint stays until `clean`, not only until the new one is stored. A sandbox can stop a program days later for a write
that the release allowed, and `migrate --finish` then needs that checkpoint.

## Wrong guesses

- *mpi4py's reductions of objects need a replacement.* Its binomial tree and its scan have the releases' pairwise order; the tests
  compare five ranks. Only the rule for NaN differs.
- *The pinned commit continues every release with the same bits.* `c9594b4c` made `MAX` of objects propagate a NaN, and a job of
  `6543837` that reduced one got other logs (measured). The rule now follows the job's first format, also in the pinned installation.
- *The pinned walk of variables ignores the real mpi4py.* It entered Cython's types and failed. It now treats that package as the
  runtime, and a label that counts an object's referents sends the job to the pinned commit.
- *A model with restart files can share one directory.* A hook edits each rank's own copy of a namelist, and need not be idempotent.
  Each rank keeps its directory, and the publication merges them.
- *Set-up's work has ended when step 0 has.* In a comparison of 35 programs of the corpus with the release's own resume, one had a
  thread of set-up that appended to a file after the load (measured). The load now waits until every other thread and child waits
  without a timeout, and stops by name otherwise.
- *The stencil example keeps everything in `state`.* Its pieces hold the halo buffers as outside variables. The examples write
  those before they read them, so they are the one exception to the decision by the piece. The digests of their sources identify them.

## What is not exact by construction

A `bf84b0a` piece has no variables. The walk after the load sees a variable that changes again, but not native state, or a change that
occurred only before the checkpoint. That release's own resume has the same gap.

A piece also lacks what its release could not save, such as a variable of the C library. The release found that by a rehearsal within
the job's first seconds, and failed the job for good; such a job is not converted. One that was stopped before its first rehearsal
used to be converted, and went on with wrong bits where the release's resume would stop (measured).

The first fix sent every job without a rehearsal in its event log to the pinned commit. It was exact, but `c9594b4c` reports its first
rehearsal only after more than 14 steps of 0.3 s (measured), so ordinary young jobs lost the upgrade. Such a job is only a few steps old, so the
new ranks now repeat all of its steps before they load the piece, which rebuilds whatever the piece lacks.
