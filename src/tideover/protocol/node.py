"""The state machine of one node: its agent, its part in the election, and maybe the coordinator."""

import math

from tideover.protocol import events, history, instructions
from tideover.protocol.agent import AgentState
from tideover.protocol.cache import OUTDATED_OUTPUT_MESSAGE
from tideover.protocol.coordinator.coordinator import Coordinator
from tideover.protocol.election import ELECTION_READ_ID, Election
from tideover.protocol.identifiers import NO_BALLOT, Epoch
from tideover.protocol.instructions import Connect, Disconnect, Output, Send
from tideover.protocol.messages import (
    ControlMessage,
    Delegation,
    Directive,
    Hello,
    NodeDescription,
    NodeState,
    Ping,
    Plan,
    PlanUpdate,
    Redirect,
    StoreHeartbeat,
)
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Leader, Outcome, Record
from tideover.protocol.status import JobStatus, SaveProgress
from tideover.protocol.store_probe import PROBE_ID

# The two ends of the agent's connection to a coordinator on its own node have these prefixes.
_LOCAL_PEERS = {"self-out": "self-in", "self-in": "self-out"}


class Node:
    """Takes events and returns instructions. `now` is a monotonic time in seconds."""

    def __init__(
        self, description: NodeDescription, parameters: Parameters, start_index: int | None
    ) -> None:
        self._description = description
        self._parameters = parameters
        self._output: Output = []
        self.agent = AgentState(description.node_id, parameters, self._output)
        self.election = Election(description, parameters, start_index, self._output)
        self.coordinator: Coordinator | None = None
        self._early_hellos: dict[str, Hello] = {}
        self._connection_id: str | None = None
        self._connection_count = 0
        self._connected_ballot = NO_BALLOT
        self._connected_at = -math.inf
        self._is_welcomed = self._has_directive = False
        self._next_plan: Plan | None = None
        self._reported_state: NodeState | None = None
        self._reported_at = -math.inf
        self._heartbeat_serial = 0
        self._heartbeat_at: float | None = None
        self._active_at: float | None = None
        self._ending_since: float | None = None
        self._has_exited = False

    def get_status(self, now: float) -> JobStatus | None:
        """Return the job's status if this node coordinates."""
        return self.coordinator.get_status(now) if self.coordinator else None

    def request_save(
        self,
        epoch: Epoch | None,
        required_step: int,
        counts_collectives: bool = False,
        seconds_at_risk: float = 0.0,
    ) -> SaveProgress | None:
        """Start or continue a request for a checkpoint in the store, if this node coordinates."""
        if self.coordinator is None:
            return None
        return self.coordinator.request_save(
            epoch, required_step, counts_collectives, seconds_at_risk
        )

    def get_poll_time(self) -> float | None:
        """Return when `poll` is due without a further event, if that is before the next sample."""
        return self.coordinator.get_round_time() if self.coordinator else None

    def handle(self, event: events.Event, now: float) -> None:
        """Apply one event. Its instructions come with the next `poll`."""
        self._detect_pause(now)
        match event:
            case events.Received() if event.connection_id == self._connection_id:
                self._handle_leader_message(event.message, now)
            case events.Received(message=Hello() as hello):
                self._early_hellos[event.connection_id] = hello
            case events.Received(message=Redirect(leader=leader)):
                self.election.learn(leader, now)
                self._poll_coordinator(now)
            case events.Received() if self.coordinator:
                self.coordinator.handle(event, now)
            case events.Disconnected() if event.connection_id == self._connection_id:
                self._forget_connection()
                if event.is_refused and self._connected_ballot == self.election.ballot:
                    self.election.note_refusal(now)
            case events.Disconnected():
                self._early_hellos.pop(event.connection_id, None)
                if self.coordinator:
                    self.coordinator.handle(event, now)
            case events.StoreRead() if event.read_id == ELECTION_READ_ID:
                self.election.handle_store_read(event, now)
                self.agent.add_uploads(self.election.list_ordered_uploads(now))
            case events.StoreRead() if event.read_id == PROBE_ID:
                self.agent.store_probe.note_answer()
            case events.StoreRead() if self.coordinator:
                self.coordinator.handle(event, now)
            case events.SlotFilled(record=record):
                if self.coordinator:
                    self.coordinator.handle(event, now)
                previous_leader = self.election.leader
                if self.election.handle_slot(record, now) and record.leader:
                    self._start_coordinator(record.leader, record, None, now, previous_leader)
            case _:
                self.agent.handle(event, now)

    def poll(self, now: float) -> Output:
        """Return the instructions that events and timers call for."""
        self._detect_pause(now)
        result: Output = []
        has_local_traffic = True
        while has_local_traffic and not self._has_exited:
            self._poll_state_machines(now)
            batch, has_local_traffic = self._output.copy(), False
            self._output.clear()
            for item in batch:
                if isinstance(item, Send | Disconnect) and item.connection_id.startswith("self-"):
                    self._deliver_locally(item, now)
                    has_local_traffic = True
                else:
                    result.append(item)
        return result

    def _poll_state_machines(self, now: float) -> None:
        self._poll_coordinator(now)
        if self.election.is_suspicious(now):
            self.agent.start_contingency()
        self.agent.poll(now)
        outcome = self.agent.directive.outcome or self.election.outcome
        if outcome is None or self.coordinator:
            self._maintain_connection(now)
            if self.coordinator is None:
                self.election.poll(now)
            self._write_heartbeat(now)
        if outcome is not None or self.agent.directive.is_dismissed:
            self._exit_when_idle(outcome, now)
        elif self.election.is_excluded:
            message = "exiting to be replaced, since the coordinator has long been unreachable"
            self._output.append(history.Problem(message=message))
            self._exit("unreachable", None)

    def _poll_coordinator(self, now: float) -> None:
        coordinator, ballot = self.coordinator, self.election.ballot
        if coordinator and (coordinator.leader.ballot < ballot or coordinator.has_resigned):
            coordinator.resign(self.election.leader)
            self.coordinator = coordinator = None
        # A hello for a higher ballot waits: the record or delegation for it is still on its way.
        for connection_id, hello in list(self._early_hellos.items()):
            if hello.ballot > ballot:
                continue
            del self._early_hellos[connection_id]
            if coordinator and hello.ballot == ballot:
                coordinator.add_member(connection_id, hello, now)
            else:
                redirect = Redirect(self.election.leader)
                self._output += [Send(connection_id, redirect), Disconnect(connection_id)]
        if coordinator:
            coordinator.poll(now)
            if coordinator.has_resigned:
                self.election.learn(coordinator.successor, now)
                self._poll_coordinator(now)

    def _start_coordinator(
        self,
        leader: Leader,
        tail: Record,
        delegation: Delegation | None,
        now: float,
        failed_leader: Leader | None = None,
    ) -> None:
        if self.coordinator:
            self.coordinator.resign(leader)
        base = self.election.campaign_base
        self.coordinator = Coordinator(
            self._parameters,
            leader,
            tail,
            delegation,
            previous_plan=self.agent.plan,
            failed_leader=failed_leader,
            are_holders_gone=base is not None
            and base.outcome is not None
            and base.index + 1 == tail.index,
            output=self._output,
            now=now,
            peer_deadlines=self.agent.peer_deadlines,
        )

    def _maintain_connection(self, now: float) -> None:
        leader, parameters = self.election.leader, self._parameters
        silent_seconds = now - max(self._connected_at, self.election.heard_at)
        if self._connection_id is not None and (
            self._connected_ballot != self.election.ballot
            or silent_seconds > parameters.failure_timeout_seconds
        ):
            # A deposed coordinator that took this for a lost node would roll the others back.
            if self._connected_ballot != self.election.ballot:
                self._output.append(Send(self._connection_id, Redirect(leader)))
            self._output.append(Disconnect(self._connection_id))
            self._forget_connection()
        if self._connection_id is None:
            is_due = now - self._connected_at >= parameters.heartbeat_seconds
            if leader and (is_due or leader.ballot != self._connected_ballot):
                self._connect(leader, now)
        elif self._is_welcomed:
            state = self.agent.get_state()
            has_changed = state != self._reported_state
            if has_changed or now - self._reported_at >= parameters.keepalive_seconds:
                self._reported_state, self._reported_at = state, now
                report = self.agent.create_report(state if has_changed else None, now)
                self._output.append(Send(self._connection_id, report))
            self._output += [Send(self._connection_id, item) for item in self.agent.link_failures]
        if self._is_welcomed or self.election.is_cut_off(now):
            self.agent.link_failures.clear()

    def _connect(self, leader: Leader, now: float) -> None:
        self._connection_count += 1
        is_local = leader.node_id == self._description.node_id
        self._connection_id = f"{'self-out' if is_local else 'out'}:{self._connection_count}"
        self._connected_ballot, self._connected_at = leader.ballot, now
        if not is_local:
            self._output.append(Connect(self._connection_id, leader.node_id, leader.address))
        self._reported_state, self._reported_at = self.agent.get_state(), now
        report = self.agent.create_report(self._reported_state, now)
        hello = Hello(leader.ballot, self._description, report)
        self._output.append(Send(self._connection_id, hello))

    def _forget_connection(self) -> None:
        if self._is_welcomed:
            self._connected_at = -math.inf
        self._connection_id, self._next_plan, self._is_welcomed = None, None, False
        self._has_directive = False

    def _handle_leader_message(self, message: ControlMessage, now: float) -> None:
        if self._connected_ballot != self.election.ballot:
            return
        if isinstance(message, Redirect):
            self.election.note_resignation(now)
            self.election.learn(message.leader, now)
            return
        self._is_welcomed = True
        self.election.note_message(now)
        match message:
            case Ping():
                self.election.is_leader_without_store = message.is_store_unreachable
            case Plan():
                self._next_plan = message
            case PlanUpdate():
                self._next_plan = message.apply_to(self.agent.plan)
            case Directive():
                self.agent.apply(self._next_plan, message, self._connected_ballot, now)
                self.election.succession_index = min(
                    (order.group for order in message.instances), default=0
                )
                self._next_plan = None
                if not self._has_directive:  # A coordinator ignores them until it has a plan.
                    self._has_directive = True
                    self.agent.repeat_link_failures()
            case Delegation():
                self.election.learn(message.leader, now)
                self._start_coordinator(message.leader, message.tail, message, now)

    def _deliver_locally(self, item: Send | Disconnect, now: float) -> None:
        prefix, _, number = item.connection_id.partition(":")
        peer_id = f"{_LOCAL_PEERS[prefix]}:{number}"
        if isinstance(item, Send):
            self.handle(events.Received(peer_id, item.message), now)
        else:
            self.handle(events.Disconnected(peer_id), now)

    def _write_heartbeat(self, now: float) -> None:
        if self.coordinator is None and not self.election.needs_heartbeat(now):
            if self._heartbeat_at is not None and self._is_welcomed:
                self._heartbeat_at = None
                self._output.append(instructions.WriteHeartbeat(None))
            return
        period_seconds = self.election.get_heartbeat_period_seconds()
        if self.coordinator:
            period_seconds = self._parameters.heartbeat_seconds
        if self._heartbeat_at is None or now - self._heartbeat_at >= period_seconds:
            self._heartbeat_at = now
            self._heartbeat_serial += 1
            heartbeat = StoreHeartbeat(
                node_id=self._description.node_id,
                serial=self._heartbeat_serial,
                member_count=self.coordinator.member_count if self.coordinator else None,
                is_cut_off=self.coordinator is None and self.election.is_cut_off(now),
                bundles=tuple(key for key, digest in self.agent.cache.digests.items() if digest),
                is_self_sufficient=bool(self.coordinator and self.coordinator.is_self_sufficient()),
                upload_orders=self.coordinator.list_upload_orders() if self.coordinator else (),
            )
            self._output.append(instructions.WriteHeartbeat(heartbeat))

    def _exit_when_idle(self, outcome: Outcome | None, now: float) -> None:
        if self._ending_since is None:
            self._ending_since = now
        if self.agent.evidence_ids:
            return
        has_members = self.coordinator is not None and self.coordinator.member_count > 1
        is_busy = has_members or bool(self.agent.cache.publishing)
        if is_busy and now - self._ending_since < self._parameters.failure_timeout_seconds:
            return
        if outcome and outcome.state == "stopped" and self.agent.cache.is_publishing_commit:
            self._output.append(history.Problem(message=OUTDATED_OUTPUT_MESSAGE))
        self._exit(outcome.state if outcome else "dismissed", outcome)

    def _exit(self, reason: str, outcome: Outcome | None) -> None:
        self._has_exited = True
        self._output += [history.NodeExited(reason=reason), instructions.Exit(outcome)]

    def _detect_pause(self, now: float) -> None:
        """After this process was suspended, peers get a new timeout before they count as lost."""
        previous, self._active_at = self._active_at, now
        seconds = 0.0 if previous is None else now - previous
        if seconds > self._parameters.failure_timeout_seconds:
            self._output.append(
                history.Problem(message=f"the agent did not run for {seconds:.1f} s")
            )
        if seconds > self._parameters.failure_timeout_seconds / 3:
            self.election.note_pause(now)
            if self.coordinator:
                self.coordinator.note_pause(now)
