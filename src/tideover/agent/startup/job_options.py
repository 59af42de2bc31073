"""Makes all agents of a running job agree on the options that apply to the whole job.

Any node can become the coordinator, so one node's other value would take effect at a random time.
The store holds the values in force. They can be replaced only while no node runs the job.
"""

from collections.abc import Callable

import msgspec

from tideover.admin.client import JobClient
from tideover.admin.liveness import get_options_prefix, wait_for_activity
from tideover.agent.settings import NodeSettings
from tideover.errors import ConfigurationError, CorruptDataError
from tideover.store.base import Store
from tideover.store.slots import get_slot_key, read_last_slot

# Every other field of `Parameters` is named like its option, with an optional `_seconds`.
_OPTION_NAMES = {
    "is_step_timeout_fixed": "step-timeout (given)",
    "keep_count": "keep",
    "replica_count": "replicas",
    "flush_bytes_per_second": "flush-bandwidth",
    "skips_final_flush": "skip-final-flush",
}
# A job's layout never changes, and `agent` has no time scale.
_UNCOMPARED_FIELDS = (
    "group_count",
    "group_size",
    "missing_rank_count",
    "time_scale",
)
# Within this many failure timeouts, live nodes without a coordinator elect one.
_ELECTION_TIMEOUTS = 2


class _Options(msgspec.Struct):
    """`log_index` is that of the commit log's tail when the values were recorded."""

    values: dict[str, str]
    log_index: int
    failure_timeout_seconds: float


def check_job_options(
    store: Store, settings: NodeSettings, check_interruption: Callable[[], None]
) -> None:
    """Record the job-wide options in `settings`, unless running nodes have other values.

    Raises:
        ConfigurationError: They do.
    """
    client = JobClient(store, settings.token)
    prefix, values = get_options_prefix(client.job.job_id), _list_options(settings)
    while True:
        index, data = read_last_slot(store, prefix)
        tail = client.read_tail()
        recorded = _decode(get_slot_key(prefix, index), data) if data else None
        if recorded and not (tail.outcome and tail.index > recorded.log_index):
            differences = [
                f"  --{name}: the job has {recorded.values[name]}, this agent has {value}\n"
                for name, value in values.items()
                if recorded.values.get(name, value) != value
            ]
            if not differences:
                return
            # Nodes that are still starting, or whose coordinator is silent, show only later.
            timeout_seconds = _ELECTION_TIMEOUTS * recorded.failure_timeout_seconds
            if wait_for_activity(client, timeout_seconds, check_interruption):
                if read_last_slot(store, prefix)[0] != index:
                    continue  # An agent that started just before this one has replaced them.
                raise ConfigurationError(
                    f"the running job has other options:\n{''.join(differences)}Give every agent "
                    "the same values. To change them, run `tideover stop` and resume the job."
                )
        proposed = _Options(values, tail.index, settings.parameters.failure_timeout_seconds)
        data = msgspec.json.encode(proposed)
        if store.create(get_slot_key(prefix, index + 1), data) == data:
            return


def _list_options(settings: NodeSettings) -> dict[str, str]:
    values: dict[str, object] = {
        "ignore-check": ", ".join(sorted(settings.ignored_checks)) or "none"
    }
    for field, value in msgspec.structs.asdict(settings.parameters).items():
        if field not in _UNCOMPARED_FIELDS:
            name = _OPTION_NAMES.get(field, field.removesuffix("_seconds").replace("_", "-"))
            values[name] = _format_parameter(field, value)
    if provisioning := settings.provisioning:
        values |= {
            "spares": provisioning.spare_count,
            "max-nodes": provisioning.max_node_count,
            "boot-timeout": f"{provisioning.boot_timeout_seconds:g}s",
            "fallback-delay": f"{provisioning.fallback_delay_seconds:g}s",
        }
    return {name: str(value) for name, value in values.items()}


def _format_parameter(field: str, value: object) -> object:
    if value is None:
        return "never" if field == "pack_delay_seconds" else "auto"
    return f"{value:g}s" if field.endswith("_seconds") else value


def _decode(key: str, data: bytes) -> _Options:
    try:
        return msgspec.json.decode(data, type=_Options)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"{key} is not a valid list of options: {error}") from error
