"""Decides when the running job takes a checkpoint, and whether it holds there."""

import math
from dataclasses import dataclass

from tideover.protocol import intervals
from tideover.protocol.coordinator.checkpoint import Attempt, Checkpoints
from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.cut_progress import CutProgress
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.evacuation import Evacuation
from tideover.protocol.coordinator.first_copies import TRANSFER_MARGIN
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.save_requests import SaveRequests
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.records import Commit
from tideover.protocol.takeover_policy import may_finish_late

# The first commit precedes the launch. The next measures the costs, and finds any obstacle early.
# So does one after the ranks' memory has doubled, which many programs allocate only later.
FIRST_CUT_SECONDS = 10.0
# The period of the checkpoints in a notice, as its share, while the node's bundle may grow.
REPEAT_NOTICE_SHARE = 0.1
# A periodic cut waits up to this long for nodes that allocate its slots while their ranks run.
MAX_PREPARATION_SECONDS = 30.0
# In a switch, the ranks have this share of a commit latency to stop where a shadow can stop too.
CALL_TIMEOUT_LATENCIES = 0.5


@dataclass(eq=False)
class CutSchedule:
    """A move needs a switch or a hold, and a pause or a stop a hold. Other cuts stop no rank."""

    _environment: Environment
    _log: Log
    _costs: Costs
    _map: RankMap
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _save_requests: SaveRequests
    _termination: Termination
    _flush: Flush
    _evacuation: Evacuation
    _loss_bound: LossBound
    _progress: CutProgress
    _has_warned: bool = False
    _is_preparing: bool = False
    _grown_at: float = -math.inf  # When the first node began its latest preparation.

    def schedule_cut(self) -> None:
        """Start a cut if one is due, and end a hold or a switch that nothing needs."""
        checkpoints = self._checkpoints
        self._warn_of_interval_limit()
        if self._costs.highest.is_preparing and not self._is_preparing:
            self._grown_at = self._environment.now
        self._is_preparing = self._costs.highest.is_preparing
        if checkpoints.switch is not None:
            self._watch_switch(checkpoints.switch)
        if checkpoints.switch is None:
            self._start_due_cut()
        if self._is_preparing and self._is_growth_unsaved() and checkpoints.standing_cut:
            checkpoints.set_standing_cut(None)  # The cut after the preparation replaces it.
        self._progress.advance_standing_cut()
        self._progress.advance_attempt()

    def _start_due_cut(self) -> None:
        checkpoints = self._checkpoints
        if self._needs_hold():
            if checkpoints.hold is None:
                self._stop_ranks()
        else:
            checkpoints.end_hold()
            if self._is_attempt_obsolete():
                checkpoints.abort_attempt()
            if checkpoints.attempt is None and self._log.pending is None and self._is_cut_due():
                checkpoints.start_attempt(is_hold=False)

    def _watch_switch(self, switch: Attempt) -> None:
        """A switch has no remedy for a slow or failing transfer, unlike a hold."""
        is_overdue = self._environment.now - switch.started_at > self._costs.load_timeout_seconds
        has_failed = self._takeovers.has_failed_pull(switch.checkpoint_id)
        groups = set(self._takeovers.list_ready_groups()).intersection(switch.cut.moving_groups)
        if not groups:
            self._checkpoints.end_switch()
        elif is_overdue or has_failed or self._needs_commit():
            load_seconds = self._environment.now - switch.cut.changed_at
            if switch.is_captured and load_seconds > self._costs.latency_seconds:
                targets = (self._takeovers.by_group[group].target for group in groups)
                self._costs.late_standby_ids.update(route.node_id for route in targets)
            self._checkpoints.start_attempt(is_hold=True)

    def _stop_ranks(self) -> None:
        """Stop only the moving groups, unless a checkpoint is needed, or is due and no worse."""
        checkpoints, takeovers, costs = self._checkpoints, self._takeovers, self._costs
        attempt, groups = checkpoints.attempt, tuple(sorted(takeovers.list_ready_groups()))
        has_shadow = any(takeovers.by_group[group].base_id for group in groups)
        lacks_nodes = costs.lacks_copy_targets or self._evacuation.order is not None
        may_switch = not (lacks_nodes or self._needs_commit()) and takeovers.has_time_for_switch()
        if may_switch and has_shadow:
            # So few pages cross the link that they need not wait for the attempt's copies.
            is_cutting = attempt is not None and not attempt.is_captured
            if not (is_cutting or (self._must_finish_attempt() and takeovers.can_delay_switch())):
                checkpoints.start_switch(groups, CALL_TIMEOUT_LATENCIES * costs.latency_seconds)
        elif may_switch and (
            attempt.is_saved if attempt else self._log.pending or not self._is_cut_due()
        ):
            checkpoints.start_switch(groups, None)
        elif not self._must_finish_attempt():
            checkpoints.start_attempt(is_hold=True)

    def _is_attempt_obsolete(self) -> bool:
        """The ranks' exit has no pages, so it is saved sooner than an earlier cut."""
        attempt = self._checkpoints.attempt
        if attempt is None or attempt.is_saved or not attempt.is_captured:
            return False
        is_final = attempt.cut.label is not None and attempt.cut.label.is_final
        have_exited = all(item and item.has_exited for item in self._map.list_instances())
        return have_exited and not is_final and self._evacuation.order is None

    def _needs_commit(self) -> bool:
        return bool(
            self._takeovers.list_urgent_owners()
            or self._termination.is_stop_requested
            or self._loss_bound.needs_cut
        )

    def _warn_of_interval_limit(self) -> None:
        parameters, latency_seconds = self._environment.parameters, self._costs.latency_seconds
        warning = intervals.describe_interval_limit(parameters, latency_seconds)
        if warning is not None and not self._has_warned:
            self._has_warned = True
            self._environment.report_problem(warning)

    def _needs_hold(self) -> bool:
        takeovers = self._takeovers
        return bool(
            takeovers.is_hold_due()
            or takeovers.list_urgent_owners()
            or self._termination.is_stop_requested
        )

    def _must_finish_attempt(self) -> bool:
        """An attempt that is still being copied is worth finishing, unless it is stuck or late."""
        now, costs, attempt = self._environment.now, self._costs, self._checkpoints.attempt
        if attempt is None or attempt.is_saved or not attempt.is_captured:
            return False
        order = self._evacuation.order
        is_evacuated = order is not None and order.checkpoint_id == attempt.checkpoint_id
        if is_evacuated and self._evacuation.must_finish and not self._can_copy_hold():
            return True
        # A hold that starts now can still leave a node that is about to go.
        is_store_only = costs.lacks_copy_targets or (order is not None and order.is_exclusive)
        if is_store_only and (owners := self._takeovers.list_warned_owners()):
            return now + costs.latency_seconds + self._log.upload_seconds >= owners[0][1].deadline
        for owner in self._takeovers.list_urgent_owners():
            copy_seconds = costs.first_copy_rounds * costs.compute_first_copy_latency(owner)
            if now + copy_seconds < owner.deadline:
                return False
        timeout = max(costs.transfer_timeout_seconds, TRANSFER_MARGIN * costs.replication_seconds)
        is_overdue = now - attempt.started_at > timeout
        return not (is_overdue and self._takeovers.list_ready_groups())

    def _can_copy_hold(self) -> bool:
        """Return whether a hold that starts now reaches safe nodes without the store."""
        now, costs = self._environment.now, self._costs
        return not costs.lacks_copy_targets and all(
            now + costs.first_copy_rounds * costs.compute_first_copy_latency(owner) < owner.deadline
            for _, owner in self._takeovers.list_warned_owners()
        )

    def _is_cut_due(self) -> bool:
        newest, instances = self._log.tail.newest_commit, self._map.list_instances()
        if newest is None or all(item and item.has_exited for item in instances):
            return True
        have_returned = all(item and (item.has_returned or item.has_exited) for item in instances)
        is_returning = have_returned and not self._log.may_return()
        is_optional_due = self._needs_early_checkpoint() or (
            not is_returning and self._is_periodic_cut_due(newest)
        )
        return (
            (is_returning and not self._is_saving_return(newest))
            or (is_optional_due and not self._is_hold_near())
            or self._loss_bound.needs_cut
            or self._takeovers.is_base_due()
            or self._save_requests.needs_checkpoint()
        )

    def _is_hold_near(self) -> bool:
        """Return whether a burst's hold would replace a checkpoint before that has its copies."""
        owners, seconds = self._takeovers.list_warned_owners(), self._costs.replication_seconds
        return len(owners) > 1 and any(owner.slack_seconds < seconds for _, owner in owners)

    def _is_saving_return(self, newest: Commit) -> bool:
        """A commit that has lost a bundle cannot reach the store, so the cut is repeated."""
        return newest.stage == "return" and self._flush.is_behind()

    def _is_periodic_cut_due(self, newest: Commit) -> bool:
        """A periodic checkpoint may wait for the hold of a takeover, or for room in the caches."""
        environment = self._environment
        age_seconds = environment.now - self._checkpoints.started_at
        is_first_due = newest.cut_number <= 1 and not newest.is_boundary
        is_first_due |= self._is_growth_unsaved()
        interval_seconds = self._checkpoints.get_interval()
        if age_seconds < min(interval_seconds, FIRST_CUT_SECONDS if is_first_due else math.inf):
            return False
        if self._map.is_blocked():  # It would interrupt the diagnosis of a deadlock.
            return False
        if age_seconds >= self._checkpoints.obstructed_interval_seconds:
            return True
        if self._flush.delays_cuts and self._log.flush is not None:
            return age_seconds >= intervals.compute_max_checkpoint_interval(
                environment.parameters, self._costs.latency_seconds
            )
        awaits_slots = (
            self._is_preparing
            and environment.now < self._grown_at + MAX_PREPARATION_SECONDS
            and not self._takeovers.list_warned_owners()
        )
        return not (awaits_slots or self._takeovers.list_ready_groups()) or (
            not intervals.may_defer_checkpoint(
                environment.parameters, self._costs.latency_seconds, age_seconds
            )
        )

    def _is_growth_unsaved(self) -> bool:
        """Return whether ranks have doubled since the last cut, if the interval is automatic."""
        is_automatic = self._environment.parameters.checkpoint_interval_seconds is None
        return is_automatic and self._grown_at > self._checkpoints.started_at

    def _needs_early_checkpoint(self) -> bool:
        """Return whether a takeover may finish late, and no cut has followed its notice.

        Without a takeover it is repeated while the bundle may grow, to measure the real transfer.
        """
        environment, costs = self._environment, self._costs
        # A spare can find a new coordinator a little later than the nodes that run ranks.
        age_seconds = environment.now - environment.started_at
        are_spares_connected = age_seconds >= environment.parameters.heartbeat_seconds
        for group, owner in self._takeovers.list_warned_owners():
            if owner.departure and self._checkpoints.started_at < owner.departure.started_at:
                notice_seconds = owner.deadline - owner.departure.started_at
                margin_seconds = costs.compute_margin(owner)
                if are_spares_connected and group not in self._takeovers.by_group:
                    return True
                if may_finish_late(costs.get_node_costs(owner), notice_seconds, margin_seconds):
                    return True
            elif owner.departure and owner.measurements.may_grow:
                period = REPEAT_NOTICE_SHARE * (owner.deadline - owner.departure.started_at)
                is_due = environment.now - self._checkpoints.started_at >= period
                if (
                    is_due
                    and owner.slack_seconds > period
                    and group not in self._takeovers.by_group
                ):
                    return True
        return False
