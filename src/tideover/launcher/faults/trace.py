"""The fault trace format. Field names are those of the JSON file."""

import json
import math
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from tideover.errors import ConfigurationError
from tideover.protocol.history import Phase

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e12)]  # The bound excludes infinity.
Count = Annotated[int, msgspec.Meta(ge=1)]
Selector = Literal[
    "random",
    "node_and_replica",
    "failure_domain",
    "coordinator",
    "rank_zero",
    "largest_state",
    "newest",
    "spare",
    "takeover_source",
    "takeover_target",
    "restore_source",
    "all",
]


class Fault(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="kind"
):
    """Base class of the events. Faults of the store and of capacity select no nodes."""

    time_s: Seconds
    selector: Selector = "random"
    count: Count | None = None
    spread_s: Seconds = 0.0
    trigger: Phase | None = None
    trigger_delay_s: Seconds = 0.0

    def __post_init__(self) -> None:
        if self.trigger_delay_s and self.trigger is None:
            raise ValueError(f"`trigger_delay_s` is {self.trigger_delay_s} without a `trigger`")

    @property
    def kind(self) -> str:
        """The value of the `kind` field in the file."""
        return str(self.__struct_config__.tag)


class Reclaim(Fault, frozen=True, kw_only=True, tag="reclaim"):
    """A notice, then a kill: by default at the deadline, and never if `kill_after_s` is null."""

    notice_s: Seconds = 120.0
    kill_after_s: Seconds | msgspec.UnsetType | None = msgspec.UNSET


class Kill(Fault, frozen=True, kw_only=True, tag="kill"):
    """A loss without notice. The connections of a silent one time out; otherwise they reset."""

    is_silent: bool = True


class TemporaryFault(Fault, frozen=True, kw_only=True):
    """Base class of the faults that end."""

    duration_s: Seconds


class Pause(TemporaryFault, frozen=True, tag="pause"):
    """The node's processes are suspended."""


class Partition(TemporaryFault, frozen=True, kw_only=True, tag="partition"):
    """Each selected node is cut off from all other nodes."""

    store_reachable: bool = True


class StoreOutage(TemporaryFault, frozen=True, tag="store_outage"):
    """The store answers no request."""


class StoreSlowdown(TemporaryFault, frozen=True, kw_only=True, tag="store_slowdown"):
    """The store's bandwidth is multiplied by `bandwidth_factor`."""

    bandwidth_factor: Annotated[float, msgspec.Meta(gt=0, le=1)]


class NoCapacity(TemporaryFault, frozen=True, tag="no_capacity"):
    """Requests for nodes wait."""


NodeFault = Reclaim | Kill | Pause | Partition
StoreFault = StoreOutage | StoreSlowdown
AnyFault = NodeFault | StoreFault | NoCapacity


class Trace(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A schedule of faults for a cluster of `node_count` nodes."""

    events: tuple[AnyFault, ...]
    node_count: Count | None = None
    failure_domain_count: Count | None = None
    duration_s: Seconds | None = None
    seed: int = 0
    boot_delays_s: tuple[Seconds, ...] = ()
    description: str = ""

    @property
    def has_store_faults(self) -> bool:
        """Whether an event needs the file server."""
        return any(isinstance(fault, StoreFault) for fault in self.events)

    def scale_count(self, count: int | None, node_count: int) -> int | None:
        """Return an event's `count` on a cluster of `node_count` nodes."""
        if count is None or self.node_count is None or node_count >= self.node_count:
            return count
        return max(math.ceil(count * node_count / self.node_count), min(count, 2))


def load_trace(path: Path) -> Trace:
    """Read and validate a trace file."""
    try:
        # Unlike msgspec, `json` names the line of a syntax error.
        document = json.loads(path.read_text(encoding="utf-8-sig"))
        return msgspec.convert(document, Trace, strict=False)
    except OSError as error:
        raise ConfigurationError(f"cannot read the fault trace {path}: {error.strerror}") from error
    except RecursionError:
        raise ConfigurationError(f"the fault trace {path} is nested too deeply") from None
    except (msgspec.ValidationError, ValueError) as error:
        raise ConfigurationError(f"the fault trace {path} is invalid: {error}") from error
