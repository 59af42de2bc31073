# Time lost on the scaled lab

The figures are in `docs/performance.md`. The targets are missed, for these reasons:

- Each full trace had one rollback from two overlapping 2 s notices. On 4 nodes, three bundles then
  converge on one node's inbound link, the hold waits for the attempt in flight, and the margin is
  only two latencies plus 10%.
- With 16 ranks on 8 cores, a replacement's set-up is too slow for a 2 s notice, so most takeovers
  were stop-and-copy. On 32 cores, 8 were live, 7 were stop-and-copy and 1 paused the job.
- Flushes compete for the cores: 1.5% on 8 cores, and 0.21% on 32.
- The final flush is a fixed cost of nearly 1% of these runs.

Design C's figure includes an accounting artefact of -0.4 points at start-up, in its favour.

Not tried yet: choosing the first copy's target by inbound load, restoring the margin, and shortening
the final flush and the 2 s detection of a silent loss.
