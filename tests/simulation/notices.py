"""What fits into the notice is saved: a bound from the simulator's ground truth."""

import math
from collections import Counter

from tests.simulation.scenarios import LOSS_COUNTS

NOTICE_KINDS = ("reclaim", "capacity_outage", "save_request")
# For a delegation, the timers, and the records.
CONTROL_SECONDS = 1.5
MESSAGES_PER_ROUND = 5
# A rank ends its step, and its limit is up to two steps ahead.
CUT_STEP_COUNT = 3


class NoticeBounds:
    """Compares each notice with the time that the links need for the warned nodes' bundles.

    The newest commit must survive if its copies fit into every notice of a run. No step may be
    repeated if a hold's copies fit after them.
    """

    def __init__(self, world):
        self._world = world
        self._deadlines = {}
        scenario = world.scenario
        self._is_commit_fitting = self._is_hold_fitting = (
            scenario.is_link_shared
            and all(fault.kind in NOTICE_KINDS for fault in scenario.faults)
            and not (scenario.slow_node_ids or scenario.slow_paths)
            and scenario.cache_bundle_count == math.inf
        )

    def list_forbidden_counts(self):
        """Return the names of the summary's counts that must be 0."""
        if self._is_hold_fitting:
            return LOSS_COUNTS
        return ("revocation_count",) if self._is_commit_fitting else ()

    def note_notice(self, hosts, notice_seconds):
        """Apply a notice to `hosts`, which are marked as warned already."""
        world, scenario = self._world, self._world.scenario
        for host in hosts:
            self._deadlines.setdefault(host, math.inf)
            self._deadlines[host] = min(self._deadlines[host], world.now + notice_seconds)
        warned = [host for host in world.get_live_hosts() if host.is_warned]
        target_count = sum(
            not host.is_warned and bool(host.machine.agent.directive.retained_ids)
            for host in world.get_live_hosts()
        )
        commit = world.store.records[-1].newest_commit
        if not (self._is_commit_fitting and target_count and commit):
            self._is_commit_fitting = self._is_hold_fitting = False
            return
        seconds = min(self._deadlines[host] for host in warned) - world.now - CONTROL_SECONDS
        if any(0 <= world.now - time < CONTROL_SECONDS for time in self._deadlines.values()):
            # A new coordinator cannot tell a node that has just been reclaimed from a slow one.
            seconds -= world.parameters.failure_timeout_seconds
        round_seconds = (
            scenario.transfer_seconds + MESSAGES_PER_ROUND * scenario.message_delay_seconds
        )
        seconds -= round_seconds * _count_rounds(self._list_warned_holders(commit), target_count)
        self._is_commit_fitting = seconds > 0
        owners = [(host,) for host in warned for _ in host.instances]
        seconds -= round_seconds * _count_rounds(owners, target_count)
        cut_seconds = CUT_STEP_COUNT * scenario.step_seconds * (1 + scenario.time_spread)
        self._is_hold_fitting &= seconds > cut_seconds

    def _list_warned_holders(self, commit):
        """Return the holders of each bundle that only warned hosts have.

        The store's copy does not count, since a newer commit may be about to be recorded.
        """
        hosts = self._world.get_live_hosts()
        holders = (
            tuple(host for host in hosts if (commit.checkpoint_id, group) in host.cache)
            for group in range(len(commit.digests))
        )
        return [item for item in holders if item and all(host.is_warned for host in item)]


def _count_rounds(holders_by_bundle, target_count):
    """In a round, each holder sends one bundle and each target receives one."""
    counts = Counter(holders_by_bundle)
    source_rounds = (math.ceil(count / len(holders)) for holders, count in counts.items())
    return max([math.ceil(len(holders_by_bundle) / target_count), *source_rounds])
