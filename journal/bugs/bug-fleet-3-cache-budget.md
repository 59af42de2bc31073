# FLEET-3: the default cache budget got agents killed for memory

- **Found by:** An independent tester (a language model), with agents in memory control groups.
- **Symptom:** A model of 256 MiB on nodes with 1,100 MiB and a disk, and one of 128 MiB with two temporary arrays on 950 MiB. The kernel
  killed the agent, whose size includes the cache, and the job repeated that with no diagnosis.
- **Cause:** The budget was set once, at the end of set-up. A compiled model has allocated nothing then, and a step's temporary arrays are free.

## Options

| Source of the ranks' peak | Verdict |
|---|---|
| Samples of the free memory | They miss an array that lives for 50 ms. |
| The control group's peak | It includes the page cache and the piece cache, and a machine may have no group. |
| The highest sampled sum of all processes | A fork counts twice, and for ever. |
| Resetting each high-water mark through `clear_refs` | It would change the program's own `getrusage`. |
| Each live process's `VmHWM`, less its present size and the most that it has mapped | Chosen. A fork starts at 0, and a peak between samples counts. |

## Fix

`node/resources.py` measures the budget before each allocation and every 2 s, or every 0.5 s while the cache is larger than the free memory.
Above the budget it frees unused buffers, then moves replicas to the disk, then the node's own bundles. A spill directory on a tmpfs takes nothing.
The first formula, the cache plus 85% of the free memory, would have consumed the reserve by repetition. It is now 85% of their sum.

Ranks get a higher OOM score than the agent, so the agent survives and reads its group's kill counter. The machine's counter would blame
other tenants' kills. After a kill the cache moves to the disk, and a kill that the cache does not explain is a fault of the node.

## Results

Measured once each: both cases, which were killed before, finish with no kill. A rank that exceeds the limit alone is killed once, and the job fails with the diagnosis.

## Limits

- A first peak that exceeds the reserve between two samples still costs one kill and a rollback.
- A group with `memory.oom.group`, as in Kubernetes, loses the agent too.
- A file that a process maps only between two samples counts as a peak, which leaves the cache less than it could have.
