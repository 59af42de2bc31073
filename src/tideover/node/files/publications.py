"""Executes `PublishOutput` for a job that runs in sandboxes."""

from collections.abc import Callable

from tideover.node.cache.bundles import Bundle
from tideover.node.context import NodeContext
from tideover.protocol.identifiers import Ballot
from tideover.protocol.messages import LogPosition
from tideover.store.commit_log import CommitLog
from tideover.store.throttle import TokenBucket


class FilePublications:
    def __init__(
        self,
        context: NodeContext,
        log: CommitLog,
        get_log_position: Callable[[], LogPosition | None],
        flush_bucket: TokenBucket,
    ) -> None:
        raise NotImplementedError

    def set_paused(self, is_paused: bool) -> None:
        raise NotImplementedError

    async def publish(self, bundle: Bundle, is_final: bool, ballot: Ballot) -> None:
        raise NotImplementedError
