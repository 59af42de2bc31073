"""One rank of a sandbox, as its agent sees it."""

from collections.abc import Callable, Sequence

from tideover.agent.sandboxes import link_messages
from tideover.supervisor import messages


class SandboxRank:
    """Forwards the messages of `RankLinks` to the supervisor, which serves the whole group."""

    def __init__(
        self,
        rank: int,
        group_size: int,
        group_count: int,
        send: Callable[[messages.Message, Sequence[int]], None],
    ) -> None:
        self.rank = rank
        self.blocked_call: str | None = None
        self.has_exited = self.is_in_post = False
        self._group, index = divmod(rank, group_size)
        self._is_first = index == 0
        self._group_count = group_count
        self._change_count = 0
        self._send = send

    def reset(self) -> None:
        """Forget the state of an incarnation that has ended."""
        self.blocked_call, self.has_exited, self.is_in_post = None, False, False

    def send(self, message: link_messages.ToRank, descriptors: Sequence[int], /) -> None:
        """A new generation makes the connections to all other groups stale."""
        match message:
            case link_messages.AddConnection():
                addition = messages.AddConnection(self.rank, message.peer_rank, message.socket_id)
                self._send(addition, descriptors)
            case link_messages.AddHolder():
                self._send(messages.AddSocketHolder(), descriptors)
            case link_messages.DropConnections() if self._is_first:
                groups = tuple(group for group in message.groups if group != self._group)
                self._change_count += 1
                self._send(messages.DropConnections(groups, self._change_count), ())
            case link_messages.Attach():
                self.send(link_messages.DropConnections(tuple(range(self._group_count))), ())
