"""The coordinator: reconciles the members' reports with what the job needs.

Each round derives every node's directive from the current reports, so a round can be repeated or
interrupted at any point. Its work is proportional to the number of nodes, so `RoundPacer` limits
the number of rounds. A round has this order:

1. Remove the lost members, and update the costs and the departures.
2. Adopt the running plan, or delegate the role, if that is due.
3. Collect the captures, and act on failures.
4. Move the ranks: switch routes, recover, start takeovers, and start or end a cut.
5. Order the transfers, most urgent first: loads, the commits' copies, the attempt's, uploads.
   Commit the attempt if it is saved.
6. Collect garbage, record the outcome, and send the directives.
"""

from msgspec.structs import replace

from tideover.protocol import events, history
from tideover.protocol.coordinator.adoption import Adoption
from tideover.protocol.coordinator.attempts import Attempts
from tideover.protocol.coordinator.cache_room import CacheRoom
from tideover.protocol.coordinator.capacity import CapacityWait
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.connections import Connections
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.cut_progress import CutProgress
from tideover.protocol.coordinator.cut_schedule import CutSchedule
from tideover.protocol.coordinator.departures import Departures
from tideover.protocol.coordinator.directives import Directives
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.evacuation import Evacuation
from tideover.protocol.coordinator.failures import Failures
from tideover.protocol.coordinator.finish import Finish
from tideover.protocol.coordinator.first_copies import FirstCopies
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.hedging import Hedges
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.lost_work import LostWorkTracker
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.node_faults import NodeFaults
from tideover.protocol.coordinator.pacing import RoundPacer
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.precopy import Precopy
from tideover.protocol.coordinator.probes import Probes
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.coordinator.replication import Replication
from tideover.protocol.coordinator.restore_point import RestorePoint
from tideover.protocol.coordinator.retention import Retention
from tideover.protocol.coordinator.save_requests import SaveRequests
from tideover.protocol.coordinator.slow_links import SlowLinks
from tideover.protocol.coordinator.slow_nodes import SlowNodes
from tideover.protocol.coordinator.status import StatusView
from tideover.protocol.coordinator.store_reader import StoreReader
from tideover.protocol.coordinator.takeover import Takeover
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.identifiers import BundleKey, Epoch
from tideover.protocol.instructions import Output, Send
from tideover.protocol.messages import Delegation, Hello, LinkFailure, Plan, Report, Source
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Commit, Leader, Outcome, Record
from tideover.protocol.status import JobStatus, SaveProgress

# After this many failure timeouts without an answer from the store, another node gets to try.
STORE_TIMEOUTS = 10


class Coordinator:
    """The role that one node holds for one ballot.

    Attributes:
        successor: The leader that replaced this one, if known.
    """

    def __init__(
        self,
        parameters: Parameters,
        leader: Leader,
        tail: Record,
        delegation: Delegation | None,
        *,
        previous_plan: Plan,
        failed_leader: Leader | None,
        are_holders_gone: bool,
        output: Output,
        now: float,
        peer_deadlines: dict[str, float] | None = None,
    ) -> None:
        self.leader = leader
        self.has_resigned = False
        self.successor: Leader | None = None
        self._previous_plan = previous_plan
        self._pacer = RoundPacer(parameters.heartbeat_seconds, now)
        self._store_usable_at = now
        self._has_ended = False
        self._follows_loss = failed_leader is not None and not are_holders_gone

        # What the coordinator knows.
        self._environment = environment = Environment(parameters, leader, output, now)
        self._members = members = Members()
        self._log = log = Log(environment, tail)
        self._reader = reader = StoreReader(environment)
        self._probes = probes = Probes(environment)
        self._connections = Connections(environment, members, probes, reader)
        self._inventory = inventory = Inventory(members, log)
        self._redundancy = redundancy = Redundancy(members, inventory, parameters.replica_count)
        self._costs = costs = Costs(parameters, members, log)
        host_nodes = tuple(
            Source(item.node_id, item.address) for item in previous_plan.routes if item
        )
        self._adoption = adoption = Adoption(
            environment, members, probes,
            delegation.hosts if delegation else host_nodes,
            None if are_holders_gone else failed_leader,
            deadlines=peer_deadlines or {},
            is_delegated=delegation is not None,
            may_have_ranks=tail.index > 1 and not are_holders_gone and delegation is None,
        )  # fmt: skip

        # What it decides.
        self._termination = termination = Termination(log)
        self._map = rank_map = RankMap(environment, members, log)
        takeover_table: dict[int, Takeover] = {}
        self._hosts = hosts = Hosts(environment, members, log, rank_map, takeover_table)
        self._departures = departures = Departures(environment, members, costs, rank_map, hosts)
        self._checkpoints = checkpoints = Checkpoints(
            environment, members, log, inventory, redundancy, costs, rank_map, termination
        )
        precopy = Precopy(environment, members, log, costs, checkpoints)
        self._slow_nodes = slow_nodes = SlowNodes(environment, members, rank_map, hosts)
        self._takeovers = takeovers = Takeovers(
            environment, members, log, inventory, costs, rank_map, hosts, checkpoints, precopy,
            slow_nodes, takeover_table,
        )  # fmt: skip
        self._restore_point = restore_point = RestorePoint(
            environment, log, inventory, reader, are_holders_gone=are_holders_gone
        )
        self._lost_work = lost_work = LostWorkTracker(environment, members, log, rank_map)
        self._recovery = recovery = Recovery(
            environment, members, log, rank_map, hosts, checkpoints, takeovers, restore_point,
            termination, lost_work,
        )  # fmt: skip
        self._loss_bound = loss_bound = LossBound(
            environment, members, log, redundancy, rank_map, checkpoints
        )
        self._attempts = Attempts(environment, members, log, rank_map, termination)
        self._failures = Failures(
            environment, members, self._attempts, costs, rank_map, hosts, departures, checkpoints,
            takeovers, recovery, termination,
        )  # fmt: skip
        self._flush = flush = Flush(environment, members, log, inventory, reader)
        room = CacheRoom(environment, members, log, rank_map, checkpoints, flush)
        self._node_faults = NodeFaults(
            environment, members, log, rank_map, hosts, room, self._failures, termination
        )
        self._capacity = capacity = CapacityWait(environment, recovery, takeovers)
        self._save_requests = requests = SaveRequests(
            environment, log, rank_map, checkpoints, recovery, capacity, costs
        )
        self._evacuation = Evacuation(environment, members, log, inventory, costs, checkpoints)
        progress = CutProgress(
            environment, log, costs, rank_map, checkpoints, takeovers, recovery, termination,
            loss_bound,
        )  # fmt: skip
        self._cut_schedule = CutSchedule(
            environment, log, costs, rank_map, checkpoints, takeovers, requests, termination, flush,
            self._evacuation, loss_bound, progress,
        )  # fmt: skip
        self._retention = retention = Retention(environment, log, inventory, rank_map, checkpoints)

        # What it orders and shows.
        self._first_copies = FirstCopies(environment, members, log, costs, takeovers)
        self._transfers = transfers = Transfers(
            environment, members, costs, inventory, redundancy, rank_map, hosts, takeovers,
            self._first_copies,
        )  # fmt: skip
        hedges = Hedges(environment, members, costs, checkpoints, transfers, loss_bound)
        self._slow_links = SlowLinks(
            environment, hosts, checkpoints, loss_bound, hedges, self._failures
        )
        self._replication = Replication(
            environment, members, log, inventory, redundancy, rank_map, hosts, checkpoints,
            takeovers, flush, transfers, hedges, termination, loss_bound,
        )  # fmt: skip
        self._finish = Finish(
            environment, members, log, rank_map, checkpoints, takeovers, requests, transfers,
            termination, inventory,
        )  # fmt: skip
        self._directives = Directives(
            environment, members, log, inventory, rank_map, departures, checkpoints, takeovers,
            recovery, retention, transfers, termination, self._evacuation,
        )  # fmt: skip
        self._status = StatusView(
            environment, members, log, inventory, costs, adoption, rank_map, hosts, checkpoints,
            takeovers, recovery, capacity, flush, termination, loss_bound, slow_nodes, progress,
        )  # fmt: skip

        output.append(history.CoordinatorStarted(ballot=leader.ballot))
        if failed_leader is not None:
            adoption.discard_host(failed_leader.node_id)
        if delegation is not None:
            self._accept_delegation(delegation)
        elif tail.fault_counts is not None:
            self._node_faults.adopt_counts(tail.fault_counts)

    @property
    def member_count(self) -> int:
        """The number of connected nodes, this one included."""
        return len(self._members.by_node)

    def get_round_time(self) -> float | None:
        """Return when `poll` runs a round that it has deferred, if there is one."""
        return self._pacer.get_due_time(self.member_count)

    def is_self_sufficient(self) -> bool:
        """Return whether each needed bundle is in the store or on two members."""
        return self._adoption.is_finished and all(
            self._inventory.is_stored((commit.checkpoint_id, group))
            or len(self._members.list_holders((commit.checkpoint_id, group), digest)) >= 2
            for commit in self._log.list_cached_commits()
            for group, digest in enumerate(commit.digests)
        )

    def list_upload_orders(self) -> tuple[tuple[BundleKey, str], ...]:
        """Return the `upload_orders` of this node's heartbeat in the store."""
        return tuple(self._restore_point.uploader_ids.items())

    def get_status(self, now: float) -> JobStatus:
        """Return a snapshot of the job."""
        return self._status.create_status(now)

    def request_save(
        self,
        epoch: Epoch | None,
        required_step: int,
        counts_collectives: bool = False,
        seconds_at_risk: float = 0.0,
    ) -> SaveProgress:
        """Start or continue a request for a fresh checkpoint in the store."""
        return self._save_requests.add_request(
            epoch,
            required_step,
            "collectives" if counts_collectives else "steps",
            seconds_at_risk,
            has_adopted=self._adoption.is_finished,
        )

    def add_member(self, connection_id: str, hello: Hello, now: float) -> None:
        """Accept an agent. One that reconnects keeps its instances."""
        self._environment.set_time(now)
        member = self._connections.accept_node(connection_id, hello.node)
        if state := hello.report.state:
            self._departures.quarantine_nodes(state.quarantined_ids)
            for plan in (self._previous_plan, self._map.plan):
                if state.plan == plan.header:
                    self._members.note_plan(member, plan)
            has_no_plan = self._map.header.state == "waiting" and self._recovery.is_first_start
            if self._adoption.is_finished and has_no_plan and state.instances:
                self._adoption.restart_wait()
        self.handle(events.Received(connection_id, hello.report), now)

    def handle(self, event: events.Event, now: float) -> None:
        """Apply a member's message or the store's answer."""
        self._environment.set_time(now)
        members = self._members.by_connection
        match event:
            case events.Received(message=Report() as report) if event.connection_id in members:
                self._members.apply_report(members[event.connection_id], report, now)
                self._departures.apply_notice(
                    members[event.connection_id], report.seconds_to_deadline
                )
                if report.state is None:
                    return
                for part in (self._inventory, self._lost_work, self._termination):
                    part.note_node_state(report.state)
            case events.Received(message=LinkFailure() as failure):
                if event.connection_id in members and self._adoption.is_finished:
                    self._failures.handle_link_failure(members[event.connection_id], failure)
            case events.Disconnected() if event.connection_id in members:
                self._members.mark_closed(members[event.connection_id])
                self._remove_if_lost(members[event.connection_id])
            case events.Disconnected():
                if node_id := self._probes.handle_disconnection(event):
                    self._handle_refusal(node_id)
            case events.SlotFilled(record=record):
                self._log.confirm_append(record)
                self._resign_if_deposed(record)
            case events.StoreRead():
                if self._reader.finish_read(event):
                    self._inventory.note_stored(event.stored)
                self._resign_if_deposed(event.tail)
        self._pacer.note_change(now)

    def note_pause(self, now: float) -> None:
        """This process was suspended, so the members' silence means nothing."""
        self._reader.note_pause(now)
        self._connections.note_pause(now)
        self._failures.note_pause()

    def resign(self, successor: Leader | None) -> None:
        """Send all members to `successor`."""
        self._connections.redirect_members(successor)

    def poll(self, now: float) -> None:
        """Run a round if something changed or a timer may have expired."""
        self._environment.set_time(now)
        if not self.has_resigned and self._pacer.start_round(self.member_count, now):
            self._run_round()

    def _run_round(self) -> None:
        log = self._log
        for member in self._connections.list_silent_members():
            self._remove_if_lost(member)
        self._connections.send_due_pings()
        self._costs.update_estimates()
        self._flush.note_lost_share(self._costs.highest.flush_share)
        if log.pending is None:
            own = self._members.by_node.get(self.leader.node_id)
            if own is None or not own.state.is_store_unreachable:
                self._store_usable_at = self._environment.now
            if log.tail.leader != self.leader and log.tail.outcome is None:
                log.append(log.tail.with_leader(self.leader))
        if log.tail.outcome is not None:
            if not self._has_ended:
                self._has_ended = True
                self._environment.output.append(history.JobEnded(outcome=log.tail.outcome))
            self._directives.send_outcome(log.tail.outcome)
        elif self._adoption.is_finished or self._adopt_plan():
            self._departures.update_drains()
            self._departures.update_slack()
            if not self._delegate_role():
                self._reconcile_job()
        self._reader.start_due_read(self._retention.list_ids())

    def _adopt_plan(self) -> bool:
        """Wait for the nodes that run ranks, then take over their plan."""
        if not self._adoption.finish_if_complete():
            return False
        self._recovery.adopt_plan()
        if self._follows_loss:
            self._follows_loss = False
            self._attempts.count_missing_groups()
        self._reader.request_scan()
        if not self._recovery.is_first_start:
            tail = self._log.tail
            self._checkpoints.restart_interval(self._estimate_time(tail.newest_commit))
            self._flush.restart_interval(self._estimate_time(tail.newest_store_commit))
        return True

    def _estimate_time(self, commit: Commit | None) -> float:
        """The previous coordinator's timers follow from the log, and from the time at risk."""
        newest, members = self._log.tail.newest_commit, self._members.by_node.values()
        seconds = max((member.seconds_at_risk for member in members), default=0.0)
        if newest is not None:
            seconds += newest.observed_seconds - (commit.observed_seconds if commit else 0.0)
        return self._environment.now - seconds

    def _accept_delegation(self, delegation: Delegation) -> None:
        if delegation.pending:
            self._log.start_append(delegation.pending)
        for hold in filter(None, (delegation.hold, delegation.switch)):
            self._checkpoints.adopt_hold(hold)
        self._node_faults.adopt_counts(delegation.fault_counts)
        self._evacuation.adopt_order(delegation.evacuation)
        self._first_copies.adopt_copies(delegation.first_copies)
        self._recovery.adopt_pause(delegation.paused_at_id, delegation.departed_ids)
        self._costs.note_replication(delegation.replication_seconds)
        self._takeovers.adopt_states(delegation.takeovers)
        self._departures.quarantine_nodes(delegation.quarantined_ids)

    def _delegate_role(self) -> bool:
        """Hand the role to a safe node if this one is about to go or cannot reach the store."""
        environment, members, log = self._environment, self._members, self._log
        own = members.by_node.get(self.leader.node_id)
        timeout = STORE_TIMEOUTS * environment.parameters.failure_timeout_seconds
        # A takeover is not disturbed, unless it may be waiting for the store itself.
        timeout *= 3 if self._takeovers.by_group else 1
        is_stuck = environment.now - self._store_usable_at > timeout
        if own is None or (own.is_safe and not is_stuck):
            return False
        candidates = [
            item for item in members.list_safe() if item is not own and not item.is_closed
        ]
        if not candidates:
            return False
        term, delegation_count = self.leader.ballot
        member = candidates[delegation_count % len(candidates)]
        self.has_resigned = True
        self.successor = Leader((term, delegation_count + 1), member.node_id, member.node.address)
        counts = self._hosts.count_groups()
        # The successor would order no copy while it waits for a node that has been reclaimed.
        silent_since = environment.now - environment.parameters.reconnection_seconds
        hosts = tuple(
            Source(node_id, host.node.address)
            for node_id, host in members.by_node.items()
            if (counts[node_id] or not counts) and max(host.deadline, host.heard_at) > silent_since
        )
        delegation = Delegation(
            self.successor,
            log.tail,
            log.pending,
            hosts,
            self._checkpoints.export_hold(is_evacuating=self._evacuation.order is not None),
            tuple(sorted(self._departures.quarantined_ids)),
            self._takeovers.export_states(),
            self._node_faults.export_counts(),
            self._evacuation.order,
            tuple(self._first_copies.copies.values()),
            self._checkpoints.export_switch(),
            *self._recovery.export_pause(),
            self._costs.replication_seconds,
        )
        environment.output.append(Send(member.connection_id, delegation))
        return True

    def _reconcile_job(self) -> None:
        checkpoints, termination = self._checkpoints, self._termination
        termination.record_decisions()
        output_commit = self._finish.find_publishable_output()
        checkpoints.collect_captures()
        self._loss_bound.update_pauses()
        self._lost_work.update_progress()
        self._attempts.reset_passed_counts()
        if output_commit is None:
            termination.withdraw_finish()
        else:
            checkpoints.cancel_output()
        if self._finish.must_remove_instances(output_commit):
            self._recovery.remove_ranks()
        if termination.outcome is None and output_commit is None:
            self._slow_links.evict_slow_nodes()
            self._node_faults.replace_faulty_nodes()
        if termination.outcome is None and output_commit is None:
            self._failures.detect_failures(is_sampling=self._pacer.is_sampling)
        if termination.outcome is None and output_commit is None:
            self._move_ranks()
        self._stop_if_captured()
        if termination.outcome is not None:
            self._recovery.end_ranks()
            termination.record_decisions()
        self._order_transfers(output_commit)
        self._retention.collect_garbage()
        if termination.outcome is None:
            self._attempts.record_counts()
        self._record_outcome()
        self._directives.send_directives()

    def _move_ranks(self) -> None:
        takeovers, recovery = self._takeovers, self._recovery
        for member in self._departures.list_quarantined():
            recovery.remove_node(member, "it is quarantined")
        takeovers.remove_unsafe_standbys()
        takeovers.switch_routes()
        recovery.restore_groups()
        state, newest = self._map.header.state, self._log.tail.newest_commit
        if state != "running":
            takeovers.suspend_all()
        elif newest is not None and newest.is_final:
            self._finish.finish_ranks(newest)
        else:
            self._slow_nodes.update_speeds()
            takeovers.update_takeovers()
            self._cut_schedule.schedule_cut()
        self._capacity.record_change(self._environment.now - self._adoption.started_at)

    def _order_transfers(self, output_commit: Commit | None) -> None:
        environment, checkpoints = self._environment, self._checkpoints
        self._redundancy.refresh_members()
        self._transfers.start_round()
        order = self._evacuation.update_order()
        self._transfers.restrict_uploads(order, is_deferred=self._evacuation.defers_uploads)
        self._replication.order_loads()
        self._replication.order_protection()
        self._replication.order_attempt_copies()
        next_label = checkpoints.attempt.cut.label if checkpoints.attempt else None
        checkpoints.commit_if_saved()
        if output_commit is not None and self._termination.failure is None:
            self._finish.order_publication(output_commit)
        # A spare can find a new coordinator a little later than the nodes that run ranks.
        age_seconds = environment.now - self._adoption.started_at
        are_spares_connected = age_seconds >= environment.parameters.heartbeat_seconds
        is_paused = self._capacity.is_waiting and not checkpoints.attempt and are_spares_connected
        newest = self._log.tail.newest_commit
        if self._finish.is_flush_skipped() and not is_paused:
            self._flush.cancel_flush()
        else:
            self._flush.update_flush(
                is_urgent=self._save_requests.needs_flush() or is_paused,
                is_last=self._termination.outcome is not None or bool(newest and newest.is_final),
                next_label=next_label,
            )
        self._replication.order_uploads()
        self._transfers.finish_round()
        self._takeovers.note_exclusive_copies(self._transfers.exclusive_copies)

    def _stop_if_captured(self) -> None:
        """Stop once the hold is captured, or at once if no rank has unsaved work."""
        is_stepping = self._map.header.state == "running" and not self._recovery.is_finishing
        is_captured = not is_stepping or self._checkpoints.get_captured_hold()
        if self._termination.is_stop_requested and is_captured:
            if not is_stepping and self._termination.outcome is None:
                self._save_requests.note_stop_without_hold()
            self._termination.end_job(Outcome("stopped"))

    def _record_outcome(self) -> None:
        """Append the outcome after everything that was captured is in the store."""
        log, outcome = self._log, self._termination.outcome
        if outcome is None or self._checkpoints.attempt or log.pending:
            return
        if outcome.state == "failed" and any(map(_may_save_evidence, self._members.ordered)):
            return
        if self._finish.is_stop_publishing():
            return
        is_flushed = self._finish.is_flush_skipped() or not self._flush.is_behind()
        if not (self._restore_point.is_settled(is_awaited=True) and is_flushed):
            return
        if outcome.state == "finished" and self._finish.lacks_final_state():
            message = "the store's copy of the final state is corrupt; a resume computes it again"
            self._termination.end_job(Outcome("failed", message))
        else:
            self._finish.report_unconfirmed_publication()
            record = log.tail.with_outcome(outcome)
            log.append(replace(record, has_unsaved_steps=self._save_requests.has_unsaved_steps()))

    def _resign_if_deposed(self, record: Record) -> None:
        if self._log.is_foreign(record):
            self.has_resigned, self.successor = True, record.leader

    def _handle_refusal(self, node_id: str) -> None:
        self._adoption.discard_host(node_id)
        if member := self._members.by_node.get(node_id):
            self._members.mark_refused(member)
            self._remove_if_lost(member)

    def _remove_if_lost(self, member: Member) -> None:
        reason = self._connections.remove_if_lost(member)
        if reason is None:
            return
        self._adoption.discard_host(member.node_id)
        if member.has_exited:
            self._departures.note_exit(member)
        if self._is_supervising():
            self._departures.note_loss(member)
            if not member.is_urgent:  # Neither evicted nor at the end of its notice.
                groups = self._map.list_groups(member)
                self._attempts.count_losses(groups, f"{member.node_id} is lost: {reason}")
            self._recovery.remove_node(member, reason)

    def _is_supervising(self) -> bool:
        is_ending = self._termination.outcome is not None or self._has_ended
        return self._adoption.is_finished and not is_ending


def _may_save_evidence(member: Member) -> bool:
    """A node uploads an instance's files from the directive that removes it after a failure."""
    return bool(member.instances) or member.state.is_saving_evidence
