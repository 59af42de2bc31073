"""Decides which checkpoints the nodes and the store keep."""

from tideover.protocol import instructions
from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.rank_map import RankMap


class Retention:
    """Nothing is given up before the record that retires it is durable."""

    def __init__(self, context: Context, rank_map: RankMap, checkpoints: Checkpoints) -> None:
        self._context = context
        self._map = rank_map
        self._checkpoints = checkpoints
        self._kept_in_store: tuple[str, ...] | None = None

    def list_ids(self) -> tuple[str, ...]:
        """Return the checkpoints and the launch whose bundles stay in the caches."""
        log, checkpoints = self._context.log, self._checkpoints
        subjects = (
            *log.list_cached_commits(),
            *log.tail.revoked,
            checkpoints.attempt,
            checkpoints.hold,
            log.flush,
        )
        checkpoint_ids = [subject.checkpoint_id for subject in subjects if subject is not None]
        return tuple(sorted(filter(None, {*checkpoint_ids, self._map.header.launch_id})))

    def collect_garbage(self) -> None:
        """Delete from the store what no record names and no upload is adding to."""
        context = self._context
        tail = context.log.tail
        referenced_ids = context.log.list_referenced_ids()
        kept_ids = tuple(dict.fromkeys([*referenced_ids, *self.list_ids()]))
        context.forget_other_checkpoints(kept_ids)
        marker = (
            *(
                item.checkpoint_id
                for item in (*tail.commits, *tail.revoked)
                if item.level == "store"
            ),
            self._map.header.launch_id or "",
        )
        if marker != self._kept_in_store and tail.leader == context.leader:
            self._kept_in_store = marker
            context.output.append(instructions.CollectGarbage(kept_ids, context.create_epoch()))
