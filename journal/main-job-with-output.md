# The main job with its output

## Questions

1. On machines with twice their ranks' memory, why does the first whole capture take 40 times its limit, and why does no step end during the first replication?
   One machine has neither their memory's page faults nor their links. Eight nodes are enough.
2. With an unmodified ocean model, its output, 64 nodes, a third of each machine's memory as state, and a store that holds whole flushes: what do a reclaim, a squeeze and a silent loss cost, beside `mpiexec`?
