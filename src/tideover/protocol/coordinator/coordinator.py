"""The coordinator: reconciles the members' reports with what the job needs.

Each round derives every node's directive from the current reports, so a round can be repeated or
interrupted at any point. Its work is proportional to the number of nodes.
"""

import math
from collections import defaultdict

from tideover.protocol import events, history, instructions
from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.context import Context
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.members import Member
from tideover.protocol.coordinator.rank_map import RankMap
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.restore_point import RestorePoint
from tideover.protocol.coordinator.status import create_status
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.coordinator.watchdog import Watchdog
from tideover.protocol.instructions import Disconnect, Output, Send
from tideover.protocol.messages import (
    Delegation,
    Directive,
    Hello,
    InstanceOrder,
    LinkFailure,
    Ping,
    Redirect,
    Report,
)
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Commit, Leader, Outcome, Record
from tideover.protocol.status import JobState, JobStatus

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
        expected_ids: set[str] | None,
        are_holders_gone: bool,
        output: Output,
        now: float,
    ) -> None:
        self.leader = leader
        self.has_resigned = False
        self.successor: Leader | None = None
        self._context = context = Context(parameters, leader, tail, output, now)
        self._map = RankMap(context)
        self._checkpoints = Checkpoints(context)
        self._restore_point = RestorePoint(context, are_holders_gone=are_holders_gone)
        self._recovery = Recovery(context, self._map, self._checkpoints, self._restore_point)
        self._takeovers = Takeovers(context, self._map, self._checkpoints)
        self._transfers = Transfers(context, self._map, self._takeovers.is_urgent)
        self._flush = Flush(context)
        self._watchdog = Watchdog(
            context, self._map, self._checkpoints, self._recovery, self._takeovers
        )
        self._expected_ids = expected_ids
        self._may_have_ranks = tail.index > 1 and not are_holders_gone and delegation is None
        self._started_at = self._log_idle_at = now
        self._has_adopted = False
        self._is_dirty = True
        self._reconciled_at = self._pinged_at = -math.inf
        self._published_ids: dict[str, set[int]] = {}
        self._kept_in_store: tuple[str, ...] | None = None
        self._is_waiting = False
        self._has_ended = False
        output.append(history.CoordinatorStarted(ballot=leader.ballot))
        if delegation and delegation.pending:
            context.log.append(delegation.pending)
        if delegation and delegation.hold:
            self._checkpoints.adopt_hold(delegation.hold)

    @property
    def member_count(self) -> int:
        """The number of connected nodes, this one included."""
        return len(self._context.members.by_node)

    def get_status(self, now: float) -> JobStatus:
        """Return a snapshot of the job."""
        return create_status(
            self._context, self._get_job_state(), self._map, self._checkpoints, self._flush, now
        )

    def add_member(self, connection_id: str, hello: Hello, now: float) -> None:
        """Accept an agent. One that reconnects keeps its instances."""
        context = self._context
        member = Member(hello.node, connection_id, now)
        if previous := context.members.by_node.get(member.node_id):
            member.is_quarantined = previous.is_quarantined
            context.members.remove(previous)
            context.output.append(Disconnect(previous.connection_id))
        else:
            context.output.append(history.NodeJoined(member_id=member.node_id))
        context.members.add(member)
        context.output.append(Send(connection_id, Ping()))
        self.handle(events.Received(connection_id, hello.report), now)

    def handle(self, event: events.Event, now: float) -> None:
        """Apply a member's message or the store's answer."""
        context = self._context
        context.now = now
        members = context.members.by_connection
        match event:
            case events.Received(message=Report() as report) if event.connection_id in members:
                context.members.update(members[event.connection_id], report, now)
                if report.state is None:
                    return
                context.note_node_state(report.state)
            case events.Received(message=LinkFailure() as failure):
                if event.connection_id in members and self._is_supervising():
                    self._watchdog.handle_link_failure(members[event.connection_id], failure)
            case events.Disconnected() if event.connection_id in members:
                self._remove_member(members[event.connection_id], "its connection was closed")
            case events.SlotFilled(record=record) | events.Surveyed(tail=record):
                if isinstance(event, events.Surveyed):
                    context.handle_survey(event)
                if not context.log.observe(record):
                    self.has_resigned, self.successor = True, record.leader
        self._is_dirty = True

    def note_pause(self, now: float) -> None:
        """This process was suspended, so the members' silence means nothing."""
        for member in self._context.members.by_node.values():
            member.heard_at = now
        self._watchdog.note_pause()

    def resign(self, successor: Leader | None) -> None:
        """Send all members to `successor`."""
        for connection_id in self._context.members.by_connection:
            self._context.output.append(Send(connection_id, Redirect(successor)))
            self._context.output.append(Disconnect(connection_id))

    def poll(self, now: float) -> None:
        """Run a round if something changed or a timer may have expired."""
        context = self._context
        context.now = now
        period = context.parameters.heartbeat_seconds
        if self.has_resigned or not (self._is_dirty or now - self._reconciled_at >= period / 8):
            return
        self._is_dirty, self._reconciled_at = False, now
        timeout = context.parameters.failure_timeout_seconds
        for member in list(context.members.by_node.values()):
            if now - member.heard_at > timeout:
                context.output.append(Disconnect(member.connection_id))
                self._remove_member(member, f"it has been silent for {timeout:g} s")
        if now - self._pinged_at >= period:
            self._pinged_at = now
            ping = Ping(context.is_store_unreachable)
            context.output += [Send(key, ping) for key in context.members.by_connection]
        context.costs = context.members.get_highest_costs()
        if context.log.pending is None:
            self._log_idle_at = now
            if context.log.tail.leader != self.leader and context.log.tail.outcome is None:
                context.append(context.log.tail.with_leader(self.leader))
        if context.log.tail.outcome is not None:
            self._announce_outcome(context.log.tail.outcome)
        elif self._adopt() and not self._delegate():
            self._reconcile()
        context.poll_survey(self._list_retained_ids())

    def _adopt(self) -> bool:
        """Wait for the nodes that run ranks, then take over their plan."""
        if self._has_adopted:
            return True
        context = self._context
        members = context.members.by_node
        if self._expected_ids is not None:
            is_complete = self._expected_ids <= members.keys()
        else:
            instances = [item for member in members.values() for item in member.state.instances]
            groups = {instance.group for instance in instances if instance.is_routed}
            is_complete = len(groups if instances else members) >= context.parameters.group_count
            # Idle nodes can be the first to find this leader while ranks run on other nodes.
            if not instances and self._may_have_ranks:
                waited_seconds = context.now - self._started_at
                is_complete &= waited_seconds > 2 * context.parameters.heartbeat_seconds
        is_overdue = context.now - self._started_at > context.parameters.failure_timeout_seconds
        if self.leader.node_id not in members or not (is_complete or is_overdue):
            return False
        self._has_adopted = True
        self._recovery.adopt()
        context.request_full_survey()
        if not self._recovery.is_first_start:
            # The previous coordinator's timers follow from how far the ranks are ahead.
            step, tail = self._map.get_lowest_step(), context.log.tail
            for timer, commit in (
                (self._checkpoints, tail.newest_commit),
                (self._flush, tail.newest_store_commit),
            ):
                step_count = max(0, step - (commit.step if commit else 0))
                timer.started_at = context.now - step_count * context.costs.step_seconds
        return True

    def _delegate(self) -> bool:
        """Hand the role to a safe node if this one is about to go or cannot reach the store."""
        context = self._context
        own_id, log = self.leader.node_id, context.log
        own = context.members.by_node.get(own_id)
        timeout = STORE_TIMEOUTS * context.parameters.failure_timeout_seconds
        is_stuck = context.now - self._log_idle_at > timeout and not self._map.standbys
        if own is None or (own.is_safe and not is_stuck) or context.outcome is not None:
            return False
        candidates = [item for item in context.members.list_safe() if item.node_id != own_id]
        if not candidates:
            return False
        term, delegation_count = self.leader.ballot
        member = candidates[delegation_count % len(candidates)]
        self.has_resigned = True
        self.successor = Leader((term, delegation_count + 1), member.node_id, member.node.address)
        host_ids = tuple(self._map.count_groups() or context.members.by_node)
        hold = self._checkpoints.export_hold()
        delegation = Delegation(self.successor, log.tail, log.pending, host_ids, hold)
        context.output.append(Send(member.connection_id, delegation))
        return True

    def _reconcile(self) -> None:
        context, checkpoints = self._context, self._checkpoints
        for member in context.members.by_node.values():
            if member.state.error is not None:
                context.end_job(Outcome("failed", member.state.error))
        output_commit = self._get_publishable_output()
        checkpoints.collect(self._map.list_instances())
        if output_commit is not None and self._map.header.state != "waiting":
            checkpoints.cancel_output()
            self._recovery.remove_ranks()
        if context.outcome is None and output_commit is None:
            self._watchdog.poll()
        if context.outcome is None and output_commit is None:
            self._advance_ranks()
        self._check_stop_request()
        if context.outcome is not None:
            checkpoints.release_ranks()

        self._transfers.start_round()
        self._order_loads()
        self._order_protection()
        checkpoints.commit()
        if output_commit is not None:
            self._order_publication(output_commit)
        newest = context.log.tail.newest_commit
        self._flush.advance(
            is_paused=self._is_waiting and checkpoints.attempt is None,
            is_last=context.outcome is not None or (newest is not None and newest.is_final),
        )
        self._order_uploads()
        self._collect_garbage()
        self._record_outcome()
        self._send_directives()

    def _advance_ranks(self) -> None:
        context, takeovers, recovery = self._context, self._takeovers, self._recovery
        takeovers.remove_failed_standbys()
        if context.outcome is not None:
            return
        takeovers.switch_routes()
        is_saved = self._checkpoints.get_captured_hold() and self._checkpoints.attempt is None
        if takeovers.relaunch_reason and (is_saved or self._map.header.state != "running"):
            if self._map.header.state in ("running", "restoring"):
                recovery.relaunch(takeovers.relaunch_reason)
            takeovers.relaunch_reason = None
        # Ranks that resumed on a node that is about to go would have to stop again at once.
        for owner in takeovers.list_departing_owners() if self._is_restoring() else ():
            recovery.remove_node(owner, "its notice is about to end")
        recovery.advance()
        newest = context.log.tail.newest_commit
        if self._map.header.state == "running":
            if newest is not None and newest.is_final:
                self._advance_finish(newest)
            else:
                takeovers.assign_standbys()
                self._schedule_checkpoints()
        if self._map.header.state != "running":
            takeovers.paused_since = None
            takeovers.shadows.advance(None)
            if self._map.header.state == "launching" and recovery.is_first_start:
                takeovers.is_rehearsal_due = context.parameters.takeover_method != "copy"
        is_waiting = takeovers.paused_since is not None or (
            recovery.waiting_since is not None and not recovery.is_first_start
        )
        if is_waiting != self._is_waiting:
            self._is_waiting = is_waiting
            context.output.append(history.CapacityChanged(is_waiting=is_waiting))

    def _schedule_checkpoints(self) -> None:
        context, checkpoints, takeovers = self._context, self._checkpoints, self._takeovers
        attempt = checkpoints.attempt
        is_standby_ready = bool(takeovers.list_ready_groups())
        if (
            is_standby_ready
            or takeovers.must_pause()
            or takeovers.relaunch_reason
            or self._is_stop_requested()
        ):
            # An attempt that is still being copied is worth finishing, unless it is stuck.
            overdue_seconds = 2 * context.latency_seconds + context.parameters.heartbeat_seconds
            if checkpoints.hold is None and (
                attempt is None
                or attempt.is_saved
                or not attempt.is_captured
                or (is_standby_ready and context.now - attempt.started_at > overdue_seconds)
            ):
                checkpoints.start(is_hold=True)
            return
        if checkpoints.hold is not None:
            checkpoints.release_ranks()
        if checkpoints.attempt is not None or context.log.pending is not None:
            return
        instances = self._map.list_instances()
        if (
            context.log.tail.newest_commit is None
            or context.now - checkpoints.started_at >= checkpoints.get_interval()
            or takeovers.needs_early_checkpoint()
            or any(instance and instance.end_step is not None for instance in instances)
        ):
            checkpoints.start(is_hold=False)

    def _advance_finish(self, commit: Commit) -> None:
        """Let `job.run` return, and capture the output directories after all ranks have exited."""
        context, checkpoints = self._context, self._checkpoints
        self._map.standbys.clear()
        self._takeovers.relaunch_reason = self._takeovers.paused_since = None
        if not self._recovery.is_returning:
            checkpoints.release_ranks()
            self._recovery.is_returning = True
        instances = self._map.list_instances()
        is_idle = checkpoints.attempt is None and context.log.pending is None
        if is_idle and all(instance and instance.phase == "exited" for instance in instances):
            checkpoints.start_output(commit.step)
            context.output.append(history.PhaseStarted(phase="final_output"))

    def _check_stop_request(self) -> None:
        """Stop once the hold is captured, or at once if no rank has unsaved work."""
        is_stepping = self._map.header.state == "running" and not self._recovery.is_returning
        if self._is_stop_requested() and (not is_stepping or self._checkpoints.get_captured_hold()):
            self._context.end_job(Outcome("stopped"))

    def _order_loads(self) -> None:
        """Have each node fetch what its instances still have to replay or load."""
        context, header = self._context, self._map.header
        for group, route in self._map.list_all_routes() if context.outcome is None else ():
            instance = context.members.get_instance(route)
            if header.state != "launching" and (instance is None or instance.phase == "pending"):
                self._transfers.fetch(route.node_id, (header.launch_id or "", group), None)
            position, digest = self._get_position(group, route.instance_id)
            if header.state == "launching" and (commit := context.log.tail.newest_commit):
                position, digest = commit.checkpoint_id, commit.digests[group]
            elif instance is not None and (
                instance.position == position or instance.generation == header.generation
            ):
                continue
            if position is not None and not self._get_shadow_id(route.instance_id):
                self._transfers.fetch(route.node_id, (position, group), digest)

    def _order_protection(self) -> None:
        context, transfers, attempt = self._context, self._transfers, self._checkpoints.attempt
        launch_id = self._map.header.launch_id
        is_bootstrap_saved = True
        for group in context.groups if launch_id and context.outcome is None else ():
            key = (launch_id or "", group)
            if context.is_available(key, None) and self._map.header.state != "launching":
                is_bootstrap_saved &= transfers.protect(key, None)

        # A commit that is about to be superseded is copied only where it is in danger.
        is_restoring = self._is_restoring() and all(self._map.plan.routes)
        is_lazy = is_restoring or bool(self._map.standbys) or bool(attempt and not attempt.is_saved)
        for commit in context.log.list_cached_commits():
            for group, digest in enumerate(commit.digests):
                transfers.protect((commit.checkpoint_id, group), digest, is_lazy=is_lazy)

        if attempt is None:
            return
        # While ranks wait for a standby to load, its transfer has the links to itself.
        moving_groups = self._takeovers.list_ready_groups() if attempt.is_hold else []
        is_saved = attempt.is_captured and (is_bootstrap_saved or attempt.is_output)
        for group in attempt.summaries:
            owner = self._map.get_owner(group)
            is_deferred = moving_groups and (group in moving_groups or (owner and owner.is_safe))
            if is_deferred and attempt is self._checkpoints.hold and context.outcome is None:
                is_saved = False
                transfers.needed_ids.update(
                    member.node_id
                    for member in context.members.get_copies((attempt.checkpoint_id, group))
                )
            else:
                key = (attempt.checkpoint_id, group)
                is_saved &= transfers.protect(key, attempt.digests.get(group))
        attempt.is_saved = is_saved and len(attempt.digests) == len(context.groups)

    def _order_uploads(self) -> None:
        context, launch_id = self._context, self._map.header.launch_id
        bundles = self._flush.list_bundles()
        if self._flush.commit not in context.log.list_cached_commits():
            for key, digest in bundles:
                self._transfers.protect(key, digest)
        if launch_id and self._map.header.state == "running" and context.outcome is None:
            bundles += [((launch_id, group), None) for group in context.groups]
        self._transfers.upload_in_background(bundles)

    def _get_publishable_output(self) -> Commit | None:
        """Return the recorded output commit if every group of it is published or held."""
        context = self._context
        commit, pending = context.log.tail.output, context.log.pending
        if commit is None or (pending is not None and pending.output != commit):
            return None
        checkpoint_id = commit.checkpoint_id
        published = self._published_ids.setdefault(checkpoint_id, set())
        for member in context.members.by_node.values():
            published.update(key[1] for key in member.state.published if key[0] == checkpoint_id)
        is_publishable = all(
            group in published or context.members.list_holders((checkpoint_id, group), digest)
            for group, digest in enumerate(commit.digests)
        )
        return commit if is_publishable else None

    def _order_publication(self, commit: Commit) -> None:
        published = self._published_ids[commit.checkpoint_id]
        for group, digest in enumerate(commit.digests):
            if group not in published:
                self._transfers.publish((commit.checkpoint_id, group), digest)
        if len(published) == len(commit.digests):
            self._context.end_job(Outcome("finished"))

    def _record_outcome(self) -> None:
        """Append the outcome after everything that was captured is in the store."""
        context = self._context
        if context.outcome is None or self._checkpoints.attempt or context.log.pending:
            return
        if self._restore_point.is_settled() and not self._flush.is_behind():
            context.append(context.log.tail.with_outcome(context.outcome))

    def _collect_garbage(self) -> None:
        """Delete from the store what no record names and no upload is adding to."""
        context = self._context
        tail = context.log.tail
        referenced_ids = context.log.list_referenced_ids()
        kept_ids = tuple(dict.fromkeys([*referenced_ids, *self._list_retained_ids()]))
        context.forget_other_checkpoints(kept_ids)
        marker = (
            *(
                item.checkpoint_id
                for item in (*tail.commits, *tail.revoked)
                if item.level == "store"
            ),
            self._map.header.launch_id or "",
        )
        if marker != self._kept_in_store and tail.leader == self.leader:
            self._kept_in_store = marker
            context.output.append(instructions.CollectGarbage(kept_ids, context.create_epoch()))

    def _send_directives(self) -> None:
        context, transfers, plan = self._context, self._transfers, self._map.plan
        orders: dict[str, list[InstanceOrder]] = defaultdict(list)
        for group, route in self._map.list_all_routes() if context.outcome is None else ():
            position, digest = self._get_position(group, route.instance_id)
            shadow_id = self._get_shadow_id(route.instance_id)
            order = InstanceOrder(route.instance_id, group, position, digest, shadow_id)
            orders[route.node_id].append(order)
        cut, retained_ids = self._checkpoints.get_cut(), self._list_retained_ids()
        newest, upload_rate = context.log.tail.newest_commit, transfers.get_upload_rate()
        is_stepping = plan.header.state == "running" and self._checkpoints.hold is None
        group_bytes = newest.largest_group_bytes if newest and is_stepping else 0
        for node_id, member in context.members.by_node.items():
            uploads = tuple(transfers.uploads.get(node_id, ()))
            is_needed = node_id in orders or node_id in transfers.needed_ids
            directive = Directive(
                instances=tuple(orders.get(node_id, ())),
                cut=cut if node_id in orders else None,
                fetches=tuple(transfers.fetches.get(node_id, {}).values()),
                uploads=uploads,
                upload_bytes_per_second=upload_rate if uploads else None,
                retained_ids=retained_ids,
                committed_id=newest.checkpoint_id if newest else None,
                final_publications=tuple(transfers.publications.get(node_id, ())),
                may_return=self._recovery.is_returning,
                is_dismissed=not (member.is_safe or is_needed or node_id == self.leader.node_id),
                spare_group_bytes=group_bytes if member.is_safe and not is_needed else 0,
            )
            is_plan_new = member.sent_plan_epoch != plan.header.epoch
            if is_plan_new:
                member.sent_plan_epoch = plan.header.epoch
                context.output.append(Send(member.connection_id, plan))
            if is_plan_new or directive != member.sent_directive:
                member.sent_directive = directive
                context.output.append(Send(member.connection_id, directive))

    def _announce_outcome(self, outcome: Outcome) -> None:
        context = self._context
        if not self._has_ended:
            self._has_ended = True
            context.output.append(history.JobEnded(outcome=outcome))
        directive = Directive(outcome=outcome)
        for member in context.members.by_node.values():
            if member.sent_directive != directive:
                member.sent_directive = directive
                context.output.append(Send(member.connection_id, directive))

    def _get_position(self, group: int, instance_id: str) -> tuple[str | None, str | None]:
        """Return the checkpoint that an instance outside the generation loads, and its digest."""
        standby, hold = self._map.standbys.get(group), self._checkpoints.hold
        if standby is not None and standby.instance_id == instance_id:
            is_ready = self._takeovers.shadows.is_ready(group)
            if hold is None or group not in hold.summaries or not is_ready:
                return None, None
            return hold.checkpoint_id, hold.digests.get(group)
        position, commit = self._map.header.position, self._context.log.tail.newest_commit
        if commit is not None and commit.checkpoint_id == position:
            return position, commit.digests[group]
        return position, None

    def _get_shadow_id(self, instance_id: str) -> str | None:
        return self._takeovers.shadows.get_shadow_id(instance_id)

    def _list_retained_ids(self) -> tuple[str, ...]:
        log, checkpoints = self._context.log, self._checkpoints
        subjects = (
            *log.list_cached_commits(),
            *log.tail.revoked,
            checkpoints.attempt,
            checkpoints.hold,
            self._flush.commit,
        )
        checkpoint_ids = [subject.checkpoint_id for subject in subjects if subject is not None]
        return tuple(sorted(filter(None, {*checkpoint_ids, self._map.header.launch_id})))

    def _remove_member(self, member: Member, reason: str) -> None:
        context = self._context
        directive = member.sent_directive
        context.members.remove(member)
        if self._expected_ids is not None:
            self._expected_ids.discard(member.node_id)
        if directive is None or not (directive.is_dismissed or directive.outcome):
            context.output.append(history.NodeLost(member_id=member.node_id, reason=reason))
        if self._is_supervising():
            self._recovery.remove_node(member, reason)

    def _is_restoring(self) -> bool:
        return self._map.header.state == "restoring"

    def _is_supervising(self) -> bool:
        return self._has_adopted and self._context.outcome is None and not self._has_ended

    def _is_stop_requested(self) -> bool:
        members = self._context.members.by_node.values()
        return any(member.state.is_stop_requested for member in members)

    def _get_job_state(self) -> JobState:
        context, state = self._context, self._map.header.state
        if context.log.tail.outcome is not None:
            return context.log.tail.outcome.state
        if context.outcome is not None and context.outcome.state != "finished":
            return "stopping"
        if self._recovery.is_returning or (context.log.tail.output and state == "waiting"):
            return "finishing"
        if self._is_waiting:
            return "paused"
        if state == "running":
            return "running"
        is_new = self._recovery.is_first_start and (self._has_adopted or not self._expected_ids)
        return "starting" if is_new else "recovering"
