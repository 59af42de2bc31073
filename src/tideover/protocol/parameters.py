"""The settings that the state machines read."""

from tideover.protocol.layout import RankLayout
from tideover.protocol.records import KeepPolicy

DEFAULT_STEP_TIMEOUT_SECONDS = 600.0
KEEPALIVE_SECONDS_PER_NODE = 0.001
STORE_POLL_SECONDS_PER_NODE = 0.01


class Parameters(RankLayout, frozen=True, kw_only=True):
    """Job-wide protocol settings. An interval of None is chosen automatically.

    A group is one node's share of the ranks. Groups are placed and moved as a whole.
    """

    has_origin: bool = False  # The job has imported its first commit.
    replica_count: int = 2
    checkpoint_interval_seconds: float | None = None
    store_interval_seconds: float | None = None
    max_loss_seconds: float = 600.0
    failure_timeout_seconds: float = 5.0
    step_timeout_seconds: float = DEFAULT_STEP_TIMEOUT_SECONDS
    is_step_timeout_fixed: bool = True
    pack_delay_seconds: float | None = 30.0
    flush_bytes_per_second: float | None = None
    keep_count: int | None = None
    keep_interval_seconds: float = 0.0
    skips_final_flush: bool = False
    uses_shadows: bool = True
    forces_shadows: bool = False  # Also those that do not shorten the switch.
    time_scale: float = 1.0

    @property
    def keep(self) -> KeepPolicy | None:
        """None leaves the policy of the job's previous run in force."""
        return KeepPolicy(self.keep_count, self.keep_interval_seconds) if self.keep_count else None

    @property
    def heartbeat_seconds(self) -> float:
        """The period of heartbeats, and the delay before a failed operation is retried."""
        return min(0.5, self.failure_timeout_seconds / 6)

    @property
    def keepalive_seconds(self) -> float:
        """The period of pings, and of reports without a change. Large jobs send fewer."""
        seconds = min(
            KEEPALIVE_SECONDS_PER_NODE * self.group_count, self.failure_timeout_seconds / 6
        )
        return max(self.heartbeat_seconds, seconds)

    @property
    def idle_period_seconds(self) -> float:
        """The period at which an idle node wakes, and so the longest between its heartbeats."""
        return min(1.0, self.failure_timeout_seconds / 5)

    @property
    def idle_store_heartbeat_seconds(self) -> float:
        """The period of an idle coordinator's heartbeats in the store."""
        return 2 * self.idle_period_seconds

    @property
    def store_poll_seconds(self) -> float:
        """The period of store requests that all nodes may make at once, which bounds their rate."""
        return max(self.heartbeat_seconds, STORE_POLL_SECONDS_PER_NODE * self.group_count)

    @property
    def reconnection_seconds(self) -> float:
        """The time in which a live agent finds a coordinator that has started or woken."""
        return 2 * self.heartbeat_seconds
