# Replacing nodes on Slurm and AWS

## Problem

A Slurm allocation cannot grow (Slurm's FAQ, "job_size"). After its spare was used, the recipe's other nodes idled until the time limit: 6% useful
time at the lab's reclaim rate (calculated). The AWS template had no way to go on without Spot capacity, no placement group and no use of local disks.

## Slurm

| Option | Result |
|---|---|
| One allocation, plus one-node jobs as replacements | Rejected. The loss of the batch host ends the whole allocation, and its successor would then join beside the replacements. A mostly drained allocation also idles. |
| **Every node is a one-node job** (`slurm-node.sbatch`) | Chosen where nodes get lost. It is only `--request-command` and `--release-command`, so no node is special. The nodes do not start together. |
| **One allocation that yields to its successor when nodes are missing** (`slurm.sbatch`) | Kept for busy partitions, where a gang start matters. The notification `waiting` sends the signal of the time limit. |

Both run in the test suite on Slurm 22.05, with five node daemons on loopback. `scancel` of all jobs is no way to end the first kind: it is a notice, and replacements are requested (measured).

## AWS

| Option | Result |
|---|---|
| Raise `OnDemandBaseCapacity` of the Spot group | Rejected. A changed distribution lets the group replace running instances, without a notice. |
| tideover's own provisioning, with `--fallback-command` | Rejected. No machine is requested once all nodes are gone, and a group needs no such bootstrap. |
| **A second group of On-Demand machines** | Chosen. The notification `waiting` adds the missing count. Each such machine drains itself, which takes effect when a Spot machine can replace it, and adds one more if the job still waits. |

The second group is outside the placement group, whose lack of capacity may be the cause. Sources: the instance metadata category `instance-life-cycle`; udev's links
`nvme-Amazon_EC2_NVMe_Instance_Storage_*`, of which a device has several; EC2's `ConnectionTrackingConfiguration` for the 350 s after which an idle connection is forgotten,
so every connection between nodes now has keepalives. None of this has run on AWS.
