"""Chooses the holder that writes a bundle to the store, and replaces one that cannot."""

from dataclasses import dataclass, field

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.membership import Member
from tideover.protocol.identifiers import BundleKey

Task = tuple[str, BundleKey]


@dataclass
class _Assignment:
    node_id: str
    started_at: float
    failed_ids: list[str] = field(default_factory=list)


class StoreWorkers:
    """A change of worker repeats the bundle's upload, so the time between changes doubles."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._assignments: dict[Task, _Assignment] = {}
        self._previous: dict[Task, _Assignment] = {}

    def start_round(self) -> None:
        """Forget the tasks that the last round did not assign."""
        self._previous, self._assignments = self._assignments, {}

    def choose_worker(self, task: Task, holders: list[Member], owner: Member | None) -> Member:
        """Return the previous worker unless it is gone or cannot use the store."""
        now, timeout = self._environment.now, self._environment.parameters.failure_timeout_seconds
        assignment = self._assignments[task] = self._previous.get(task) or _Assignment("", now)
        failed_ids = assignment.failed_ids
        if worker := next((item for item in holders if item.node_id == assignment.node_id), None):
            is_overdue = now - assignment.started_at >= timeout * (2 ** len(failed_ids) - 1)
            if not (worker.state.is_store_unreachable and is_overdue):
                return worker
            failed_ids.append(worker.node_id)
        worker = min(
            holders,
            key=lambda member: (
                failed_ids.count(member.node_id),
                member.state.is_store_unreachable,
                task[1] not in member.uploading,
                not member.is_safe,
                member is not owner,
            ),
        )
        self._assignments[task] = _Assignment(worker.node_id, now, failed_ids)
        return worker

    def have_all_failed(self, task: Task) -> bool:
        """Return whether every holder has had its turn at a task of this round."""
        assignment = self._assignments[task]
        return assignment.node_id in assignment.failed_ids
