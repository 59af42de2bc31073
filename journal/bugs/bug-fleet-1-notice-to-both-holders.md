# FLEET-1: a notice to a node and its partner lost the commit

## Problem

An independent tester (a language model) warned a node and its partner for 2.3 transfer times, as with 40 GB and Google Cloud's
30 s. 7 of 12 jobs revoked their commit (measured). Up to four copies left the pair at once, the commit's and the hold's, and
often from the same holder. Two in a row would have fitted, but none of the four ended.

The simulator had shared links, but its random seeds had transfers of at most 0.6 s in notices of 12 s, and its uploads and waves used no link.

## The simulator first

- `links.py` divides the capacity of each node's two directions, and of the store, by max-min fairness among fetches, waves and uploads.
- `notices.py` computes at each notice, from the ground truth, how many rounds the commit's and a hold's bundles need. If they fit, a
  revocation or a repeated step fails the run. It gives no credit for the store, or for nodes that join later.
- Seeds from 30,000,000 on have notices of 1.3 to 6 transfer times.

## Changes

Failed seeds, measured. Each row adds to the one above.

| Rule | Failed |
|---|---|
| Before | 150 of 600 |
| One first copy per link, a different bundle per holder, the commit first; uploads yield if a hold's rounds would fit | 9 of 600 |
| An upload yields if the rounds that are really waiting fit, or if the copy is of the same bundle | 4 of 2,000 |
| Loads and waves yield on the receiver; a successor does not wait for a node that is silent after its deadline | 0 of 2,000 |

Three of the 9 were no loss: a sole survivor needed more than the simulator's four transfer times to restore all copies, so these
seeds allow three per group. With the last row the bound also began to allow a failure timeout if a node was reclaimed just before the notice.

The tester's case on real processes: 3 of 3 timings revoked the commit before, and 0 of 3 after (measured, one run each).

## Options

| Option | Why not |
|---|---|
| The hold first, since it makes the commit needless | It saves more if only one fits, but a wrong estimate then loses both. The commit first loses at most one interval, and both together take no longer than side by side. |
| Two copies per receiver, as before | The first then ends as late as the second. |
| Order by deadline alone | With notices a moment apart, the earlier node sends its hold, and the later one has time for only one of the commit's two bundles. |
| Move an overdue copy to another receiver | The coordinator cannot tell which end is slow, and a grown state would restart for ever. The copy only gives up its claim on the links. |

The other options were reasoned about, not run. The mutations of `test_notices.py` run the first.

## Wrong guesses

- That a copy and an upload of one bundle are two chances. On one link each takes twice as long (seed 30000264).
- That a sender's uploads should always yield. With transfers of 0.2 s in a notice of 4 s that only restarted a flush. They now yield if
  six transfers would not fit.
- That a copy to a full cache occupies a link. It kept the upload away that should have replaced it, and two targets swapped their bundles without end.

## Limits

- One transfer time, that of the largest recent bundle, stands for all bundles.
- A coordinator that takes over within a second of a silent reclaim waits a failure timeout for that node, and orders no copy meanwhile.
- A receiver that has just become slow can hold up a commit's copy for the whole notice.

## Independent test

A second tester (a language model) ran seven notices of about 2.3 transfer times to two or three nodes, on real processes and a machine at a load
of 100 to 160. None revoked a commit. Three rolled back to it, by 20 to 24 s, since the hold's copies did not fit after the commit's (measured).

## Queued bundles

Two decisions looked at one bundle and ignored the queue behind it. Both were found in the simulator.

- Seed 30021679 revoked a commit. Every receiver was busy with a hold's copy, and none was cancelled, because each of the commit's three bundles
  could wait for the holder with the latest deadline. That holder had time for two. `_can_wait` now counts all waiting bundles that are left to
  the same holders. The seed rolls back to the commit and keeps it.
- Seeds 30010657 and 30010696 rolled back. One holder sent both bundles of the commit and then missed the deadline with its hold, while the other
  became idle milliseconds later. `_list_sources` now prefers a holder without such a queue. This alone does not fix the first seed.
