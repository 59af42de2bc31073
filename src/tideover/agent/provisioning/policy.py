"""Decides which machines to request and release. It has no I/O and no clock."""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from tideover.agent.provisioning.commands import CommandResult
from tideover.agent.provisioning.ledger import Ledger, Machine, MachineState
from tideover.agent.settings import ProvisioningSettings
from tideover.protocol.election import EXCLUSION_TIMEOUTS
from tideover.protocol.parameters import Parameters
from tideover.protocol.status import JobStatus, NodeStatus

MAX_BACKOFF_SECONDS = 60.0
# At this age, a request whose command an earlier coordinator may not have run is repeated.
UNCONFIRMED_REQUEST_SECONDS = 30.0


def get_machine_name(node_id: str) -> str:
    """Return the agent's `--node-id`, without the random suffix."""
    return node_id.rpartition("-")[0]


def get_backoff_seconds(failure_count: int) -> float:
    """Return the delay after this many consecutive failures."""
    return min(MAX_BACKOFF_SECONDS, 2.0 ** min(failure_count - 1, 10))


class Policy:
    """Keeps `--nodes` plus `--spares` nodes that are not leaving, within the node limit."""

    def __init__(self, settings: ProvisioningSettings, parameters: Parameters) -> None:
        self._settings = settings
        self._group_count = parameters.group_count
        self._target_count = parameters.group_count + settings.spare_count
        self._grace_seconds = EXCLUSION_TIMEOUTS * parameters.failure_timeout_seconds

    def advance(
        self,
        ledger: Ledger,
        status: JobStatus,
        results: Sequence[CommandResult],
        cut_off_names: Collection[str],
        new_names: Iterator[str],
        now: float,
        running_names: Collection[str] | None = None,
    ) -> Ledger:
        """Return the next version. Its new machines are to be requested.

        `cut_off_names` are not connected, but still write heartbeats. `new_names` bounds the
        number of requests. `running_names` have a command on this node; by default, all do.
        """
        ledger = self._apply_results(ledger, results, now)
        ledger = self._track_machines(ledger, status.nodes, cut_off_names, now)
        usable = [
            node
            for node in status.nodes
            if not _is_leaving(node)
            and _get_state(ledger, get_machine_name(node.id)) != "releasing"
        ]
        is_short = len(usable) < self._group_count
        has_surplus = len(usable) > self._target_count and status.state == "running"
        ledger = replace(
            ledger,
            shortage_since=(ledger.shortage_since or now) if is_short else None,
            surplus_since=(ledger.surplus_since or now) if has_surplus else None,
        )
        if ledger.surplus_since is not None and now - ledger.surplus_since > self._grace_seconds:
            return self._release_surplus(ledger, status.nodes, usable, now)
        if now < ledger.retry_at:
            return ledger
        pending = _list_pending(ledger, running_names, now)
        return self._add_requests(ledger, status.nodes, len(usable), pending, new_names, now)

    def is_overdue(self, machine: Machine, now: float) -> bool:
        """Return whether a requested machine has failed to join in time."""
        age_seconds = now - machine.since
        return machine.state == "requested" and age_seconds > self._settings.boot_timeout_seconds

    def _apply_results(
        self, ledger: Ledger, results: Sequence[CommandResult], now: float
    ) -> Ledger:
        for result in results:
            state = _get_state(ledger, result.name)
            if result.action != "release":
                if state == "requested" and result.error:
                    ledger = _fail_request(ledger, result.name, now)
                elif state == "requested":
                    since = ledger.machines[result.name].since
                    ledger = _update(ledger, result.name, "requested", since)
            elif not result.error:
                machines = dict(ledger.machines)
                machines.pop(result.name, None)
                ledger = replace(ledger, machines=machines)
            elif state is not None:
                count = ledger.machines[result.name].failure_count + 1
                retry_at = now + get_backoff_seconds(count)
                ledger = _update(ledger, result.name, "releasing", retry_at, count)
        return ledger

    def _track_machines(
        self,
        ledger: Ledger,
        nodes: Sequence[NodeStatus],
        cut_off_names: Collection[str],
        now: float,
    ) -> Ledger:
        members = {get_machine_name(node.id): node for node in nodes}
        for name, machine in ledger.machines.items():
            if machine.state == "releasing":
                continue
            if name in members:
                if machine.state == "requested":
                    ledger = replace(ledger, failure_count=0)
                is_warned = _is_leaving(members[name])
                if machine.state != ("warned" if is_warned else "joined"):
                    ledger = _update(ledger, name, "warned" if is_warned else "joined", now)
            elif machine.state == "requested":
                if self.is_overdue(machine, now):
                    ledger = _fail_request(ledger, name, now)
            elif machine.state != "absent":
                # A node that left after a notice or a drain is unlikely to return.
                credit_seconds = 0.9 * self._grace_seconds if machine.state == "warned" else 0.0
                ledger = _update(ledger, name, "absent", now - credit_seconds)
            # A cut-off node may hold the only copy of a committed piece. It exits if it does not.
            elif now - machine.since > self._grace_seconds and name not in cut_off_names:
                ledger = _update(ledger, name, "releasing", now)
        return ledger

    def _release_surplus(
        self, ledger: Ledger, nodes: Sequence[NodeStatus], usable: Sequence[NodeStatus], now: float
    ) -> Ledger:
        holder_ids = {node_id for node in nodes for node_id in node.replica_nodes}
        idle_names = [
            name
            for node in usable
            if (name := get_machine_name(node.id)) in ledger.machines
            and not (node.ranks or node.incoming_ranks or node.is_coordinator)
            and node.id not in holder_ids
        ]
        idle_names.sort(key=lambda name: not ledger.machines[name].is_fallback)
        for name in idle_names[: len(usable) - self._target_count]:
            ledger = replace(_update(ledger, name, "releasing", now), surplus_since=None)
        return ledger

    def _add_requests(
        self,
        ledger: Ledger,
        nodes: Sequence[NodeStatus],
        usable_count: int,
        pending: Sequence[Machine],
        new_names: Iterator[str],
        now: float,
    ) -> Ledger:
        settings, machines = self._settings, dict(ledger.machines)
        external_count = sum(get_machine_name(node.id) not in machines for node in nodes)
        request_count = min(
            self._target_count - usable_count - len(pending),
            settings.max_node_count - len(machines) - external_count,
        )
        fallback_count = 0  # The fallback is for nodes that run ranks, never for spares.
        if (
            settings.fallback_command
            and ledger.shortage_since is not None
            and now - ledger.shortage_since >= settings.fallback_delay_seconds
        ):
            pending_count = sum(machine.is_fallback for machine in pending)
            fallback_count = self._group_count - usable_count - pending_count
        for index, name in zip(range(request_count), new_names, strict=False):
            machines[name] = Machine(
                "requested", now, is_fallback=index < fallback_count, is_unconfirmed=True
            )
        return replace(ledger, machines=machines)


def _list_pending(
    ledger: Ledger, running_names: Collection[str] | None, now: float
) -> list[Machine]:
    """Return the requests that are expected to join.

    The others stay in the ledger until `--boot-timeout`, since their commands may still run.
    """
    return [
        machine
        for name, machine in ledger.machines.items()
        if machine.state == "requested"
        and (
            not machine.is_unconfirmed
            or running_names is None
            or name in running_names
            or now - machine.since < UNCONFIRMED_REQUEST_SECONDS
        )
    ]


def _is_leaving(node: NodeStatus) -> bool:
    return node.seconds_to_deadline is not None or node.is_draining


def _get_state(ledger: Ledger, name: str) -> MachineState | None:
    return ledger.machines[name].state if name in ledger.machines else None


def _update(
    ledger: Ledger, name: str, state: MachineState, since: float, failure_count: int = 0
) -> Ledger:
    machine = Machine(state, since, ledger.machines[name].is_fallback, failure_count)
    return replace(ledger, machines={**ledger.machines, name: machine})


def _fail_request(ledger: Ledger, name: str, now: float) -> Ledger:
    """A failed request may still have created a machine. Concurrent failures count once."""
    if ledger.machines[name].since >= ledger.retry_at:
        count = ledger.failure_count + 1
        ledger = replace(ledger, failure_count=count, retry_at=now + get_backoff_seconds(count))
    return _update(ledger, name, "releasing", now)
