"""The demo's faults. They follow the job's progress, so they happen on a machine of any speed."""

from tideover.launcher.cluster import Cluster, Observer
from tideover.protocol import history
from tideover.protocol.status import JobStatus


class DemoFaults(Observer):
    """Warns the last rank's node early, and kills rank 0's node after that takeover."""

    def __init__(self, step_count: int) -> None:
        self.takeover: history.TakeoverFinished | None = None
        self.recovery: history.RecoveryFinished | None = None
        self.killed_id: str | None = None
        self.kill_step = 0
        self._step_count = step_count
        self._has_warned = False

    def handle_start(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def handle_entry(self, entry: history.AnyEntry) -> None:
        if isinstance(entry, history.TakeoverFinished):
            self.takeover = self.takeover or entry
        elif isinstance(entry, history.RecoveryFinished) and self.killed_id:
            self.recovery = self.recovery or entry

    def handle_status(self, status: JobStatus) -> None:
        cluster = self._cluster
        owners = [
            node
            for member in sorted(status.nodes, key=lambda member: member.ranks)
            if member.ranks and (node := cluster.nodes.get(member.id)) and node.is_usable
        ]
        if status.state != "running" or not owners or cluster.is_stopping:
            return
        if not self._has_warned and status.step >= self._step_count / 10:
            self._has_warned = True
            notice_seconds = cluster.settings.node.notice_seconds
            cluster.record(history.FaultInjected(kind="reclaim", member_ids=(owners[-1].id,)))
            owners[-1].deliver_notice(notice_seconds, notice_seconds)
        elif self.takeover and not self.killed_id and status.step >= self._step_count * 0.55:
            self.killed_id, self.kill_step = owners[0].id, status.step
            cluster.record(history.FaultInjected(kind="kill", member_ids=(self.killed_id,)))
            cluster.kill_node(owners[0], is_silent=False)
