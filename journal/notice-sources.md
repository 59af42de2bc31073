# Notice sources

**SIGTERM after a source's notice.** A repeated notice only brings a deadline forward, except after the
deadline, when it starts a new notice. That is exactly when a cloud shuts the machine down and systemd
sends SIGTERM, so the node would claim another 120 s. The watcher therefore handles SIGTERM itself and
bounds it by the source's deadline.

**Rebalance recommendations.** As an ordinary notice, one would pause the job when there is no spare,
for a reclaim that often does not come. It is instead a one-hour notice that is withdrawn after ten
minutes. A warned node still holds no copies and a warned spare exits, so a recommendation for a whole
pool would send checkpoints to the store and churn spares. Hence it is a separate source,
`aws-rebalance`, for fleets that span several pools. That cost is reasoned, not measured.
It proved [worse](bugs/bug-core-32-rebalance-blocks-copies.md), and a recommendation is now a drain.

**Google Cloud.** `preempted` has no deadline. `--notice` defaults to 120 s, but a default VM has only
its 30 s shutdown period, so the source has its own option with the shorter default. Long polling would
save half a second on average, and needs ETags to avoid missing a change; all sources poll instead.

**Failure domain.** Zone and machine type, since reclaims are correlated within that pool. The zone
alone would put a single-zone job in one domain.
