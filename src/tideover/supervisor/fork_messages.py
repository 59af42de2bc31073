"""Messages between an agent and its fork server. A docstring names the descriptors."""

from tideover.supervisor.messages import Message


class StartKeeper(Message, frozen=True):
    """Descriptors: the supervisor's channel, and the socket for the keeper's `Status`."""

    instance_id: str


class ReleaseInstance(Message, frozen=True):
    """The instance starts no further sandbox, so its retained memory is freed."""

    instance_id: str


class KeeperStarted(Message, frozen=True):
    """Descriptor: the keeper's pidfd."""


class KeeperExited(Message, frozen=True):
    """`exit_code` is negative after a signal."""

    exit_code: int


Request = StartKeeper | ReleaseInstance
Status = KeeperStarted | KeeperExited
