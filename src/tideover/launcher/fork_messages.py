"""Messages between the launcher and the fork server, one per packet."""

import msgspec

from tideover.agent.settings import NodeSettings

MAX_MESSAGE_BYTES = 1 << 16


class ForkServerSettings(msgspec.Struct, frozen=True):
    """With `shares_sandbox_code`, the nodes' own fork servers are forks of this one too."""

    work_directory: str
    cache_directory: str | None
    shares_sandbox_code: bool


class AgentSetup(msgspec.Struct, frozen=True):
    """The secrets, which only an agent reads. `credentials` are environment variables."""

    template: NodeSettings
    credentials: dict[bytes, bytes]


class StartNode(msgspec.Struct, frozen=True):
    """Carries the agent's end of its socket pair, and a file with its `AgentSetup`."""

    node_id: str
    failure_domain: str


class NodeForked(msgspec.Struct, frozen=True, tag=True):
    """`pid` is the agent's process id, and the id of the node's process group."""

    node_id: str
    pid: int
    directories: tuple[str, ...]


class NodeReaped(msgspec.Struct, frozen=True, tag=True):
    """The agent ended and its group was killed. A negative `exit_code` is a signal."""

    node_id: str
    exit_code: int


class StartFailed(msgspec.Struct, frozen=True, tag=True):
    """This machine cannot run another node."""

    message: str
