# The first capture

## Problem

On 64 machines the first whole capture froze the ranks for 10.9 s, 40 times its limit. Eight such machines, with 48 ranks and 3.66 GB on 2 cores and 8 GB, repeated it: 4.6 s on the median one, and 13.2 s on the last. All measured.

| Cause | Evidence |
|---|---|
| The first touch of memory faults in the hypervisor. | Huge pages of a memory file took 0.7 to 2.3 s for each GB, and 0.08 when the guest had just freed them. |
| An agent allocated ahead only a quarter of its free memory, and the first cut did not wait for that. | The cut came 10 s after the launch, while the ranks were still allocating. |
| A fetch took the slots that the node's own capture had just allocated. | The last node received 2.3 GB of its partner's bundle during its capture, and all ranks waited for it. |
| ROMS allocates after that cut. | Its first three commits had 6 MB a node, and the next was due after 7 minutes. A reclaim found no commit with its state, so it had no preload and no shadow, and held the job for 20 s. |

## Design

- Once its ranks have stopped growing, an agent allocates the slots of their whole capture, within the cache's budget. The capture would take the same memory a moment later.
- While it does so for ranks that have doubled, it reports that. A periodic cut waits for such nodes for up to 30 s, within `--max-loss`, and is due as soon as they are ready. Notices and requests do not wait.
- A fetch waits for the node's own capture.
- ROMS's arrays are only initialized at that cut: its bundles had 0.2 GB, and 2 GB after the first step. The run on 64 machines planned a notice with a tenth of the real cost.
  A departing node therefore counts its whole resident memory while the newest commit is the first after a doubling and has less than a quarter of it.

A further phase of the cut was not chosen: it would add a round to every checkpoint, and its time would count as the commit's latency.

The faults still cost the same CPU time, once for each machine. It is now spent beside the steps, and no rank waits for the slowest machine's. [The main job](main-job-with-output.md) has the gain.
