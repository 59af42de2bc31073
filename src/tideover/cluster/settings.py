"""Everything that a local cluster is started with."""

import msgspec

from tideover.cluster.trace import Trace
from tideover.node.settings import NodeSettings


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The settings of one launcher.

    Attributes:
        node: The template of every node's settings. Its `work_directory` and `cache_directory`
            are the parents of the nodes' private directories.
        boot_delays_seconds: Request k for a replacement takes element k modulo the length.
        store_bytes_per_second: The bandwidth of the file server in front of a directory store.
        trace: The faults to inject, with times not yet divided by the time scale.
        is_fresh: Whether to discard the job's state first.
    """

    node: NodeSettings
    spare_count: int = 1
    failure_domain_count: int = 4
    boot_delays_seconds: tuple[float, ...] = (0.0,)
    store_bytes_per_second: float | None = None
    trace: Trace = msgspec.field(default_factory=lambda: Trace(events=()))
    is_fresh: bool = False

    @property
    def target_node_count(self) -> int:
        """The number of usable nodes that the launcher maintains."""
        return self.node.parameters.group_count + self.spare_count

    @property
    def needs_file_server(self) -> bool:
        """Whether the nodes must reach the store through the throttled file server."""
        return self.store_bytes_per_second is not None or self.trace.has_store_faults
