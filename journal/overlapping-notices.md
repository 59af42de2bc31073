# Overlapping notices

## Problem

Every full trace of the scaled lab had a rollback, although each node had its whole notice. The event log of
two notices 1 s apart showed why: four transfers converged on one node's link and took 0.9 s instead of 0.2,
the hold waited for them, and the node died 60 ms after the hold was captured.

The simulator could not show this, because its transfers did not share links. They now can.

## What must leave in time

Not a commit, only one copy. Once the job holds and each bundle of a warned node is on one safe node, the
second copies and the record can follow after the node has gone.

## Changes

Simulated with the lab's times divided by 10, one spare, and notices within 10 s of each other. The share of
runs with a rollback, of 120 seeds in the first row and 60 in the others:

| | 2 of 4 nodes | 3 of 4 | 4 of 8 |
|---|---|---|---|
| Before | 36% | 69% | 68% |
| First copies go to the least loaded node, and other copies to it wait | 20% | 32% | 37% |
| Also: the last hold replaces an attempt in flight, and the margin grows with the rounds of first copies | 0 | 0 | 0 |

A withdrawn copy starts again from its first byte. That wastes at most one transfer per notice.

The first version let any number of first copies share the only safe node, and kept them there. In seed 1025700 all 17
nodes were warned, 32 copies crawled over one link while 15 new nodes were idle, and the commit was lost. A node now
receives two at a time, and the others go to whichever node is free next.

On real processes, two pairs of notices 0.3 s and 1 s apart caused two rollbacks before these changes and none after.
