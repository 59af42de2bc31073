"""Everything that a local cluster is started with."""

import msgspec

from tideover.agent.settings import NodeSettings
from tideover.launcher.faults.trace import Trace

# An S3 client starts one thread per core by default, and `kernel.pid_max` is often 32,768.
MAX_STORE_THREAD_COUNT = 4096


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

    def get_store_environment(self, core_count: int) -> dict[str, str]:
        """Return the variables that limit all agents' S3 clients to `MAX_STORE_THREAD_COUNT`."""
        thread_count = max(1, MAX_STORE_THREAD_COUNT // self.target_node_count)
        return {"TOKIO_WORKER_THREADS": str(thread_count)} if thread_count < core_count else {}

    @property
    def needs_file_server(self) -> bool:
        """Whether the nodes must reach the store through the throttled file server."""
        return self.store_bytes_per_second is not None or self.trace.has_store_faults
