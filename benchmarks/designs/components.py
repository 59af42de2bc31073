"""Designs A to C, as subclasses of the coordinator's parts.

They use those parts' private references to each other, and override some private methods.
"""

import math
import os

import numpy as np
from msgspec.structs import replace

from benchmarks.designs import DESIGN_VARIABLE
from benchmarks.scaled_lab import SECONDS_PER_RECLAIM, SNAPSHOT_SECONDS
from tideover.examples import kernels
from tideover.protocol import agent
from tideover.protocol.coordinator import coordinator
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.cut_schedule import CutSchedule
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.intervals import compute_daly_interval


def list_warned_groups(takeovers):
    """Return the groups that run on a node with a notice."""
    return sorted(group for group, _ in takeovers.list_warned_owners())


def match_hosts(hosts, holders_by_group):
    """Order `hosts` by group, so that the most groups start on a node that holds their bundle."""
    group_by_host = {}

    def augment_matching(group, visited):
        for host in holders_by_group[group]:
            if host in hosts and host not in visited:
                visited.add(host)
                if host not in group_by_host or augment_matching(group_by_host[host], visited):
                    group_by_host[host] = group
                    return True
        return False

    for group in range(len(hosts)):
        augment_matching(group, set())
    host_by_group = {group: host for host, group in group_by_host.items()}
    unmatched = (host for host in hosts if host not in group_by_host)
    return [host_by_group.get(group) or next(unmatched) for group in range(len(hosts))]


class RelaunchRecovery(Recovery):
    """Restarts all ranks after any loss. Survivors restore from their node-local copies."""

    def roll_back(self, reason, lost_groups=()):
        self.relaunch(reason)

    def restore_groups(self):
        if self.must_abort() and list_warned_groups(self._takeovers):
            self.relaunch("a node has a notice")
        super().restore_groups()

    def must_abort(self):
        """Return whether a notice ends the ranks at once, without a checkpoint."""
        return self._map.header.state != "running"

    def _choose_hosts(self, group_count, counts):
        hosts = super()._choose_hosts(group_count, counts)
        commit, groups = (
            (self._log.pending or self._log.tail).newest_commit,
            self._environment.groups,
        )
        if commit is None or len(hosts) != len(groups):
            return hosts
        keys = [(commit.checkpoint_id, group) for group in groups]
        return match_hosts(hosts, [self._members.get_copies(key) for key in keys])


class AbortingRecovery(RelaunchRecovery):
    """SIGTERM ends the job and any unfinished checkpoint, so a reclaim needs no detection time."""

    def must_abort(self):
        commit = self._log.tail.newest_commit
        return commit is None or not commit.is_final

    def relaunch(self, reason):
        self._checkpoints.attempt = None
        super().relaunch(reason)


class NoTakeovers(Takeovers):
    """Starts no standby."""

    def update_takeovers(self):
        pass


class NoticeTakeovers(Takeovers):
    """After a notice, computes until a spare or the last safe moment, then saves and relaunches."""

    def update_takeovers(self):
        warned_count = len(list_warned_groups(self))
        if 0 < warned_count <= len(self._hosts.list_spares()) or self.list_urgent_owners():
            self.relaunch_reason = "a node has a notice"


class PlainSchedule(CutSchedule):
    """Takes no checkpoint for a takeover that may finish late."""

    def _needs_early_checkpoint(self):
        return False


class BlockingSchedule(PlainSchedule):
    """Keeps the ranks at the cut until the checkpoint is saved."""

    def _needs_hold(self):
        hold = self._checkpoints.hold
        is_saving = hold is not None and hold is self._checkpoints.attempt
        return is_saving or self._termination.is_stop_requested


class RelaunchCheckpoints(Checkpoints):
    """Copies no bootstrap log, which only a replacement instance reads."""

    def list_unsaved_bootstrap_keys(self):
        return []


class BlockingCheckpoints(RelaunchCheckpoints):
    """Holds at every cut. Daly's interval counts every reclaim, and `--max-loss` is no bound."""

    measured_seconds = None

    def start_attempt(self, *, is_hold):
        super().start_attempt(is_hold=True)

    def commit_if_saved(self):
        attempt = self.attempt
        super().commit_if_saved()
        if attempt is not None and self.attempt is None:
            self.measured_seconds = self._environment.now - attempt.started_at
            # Daly's interval is computing time, so it starts at the end of the checkpoint.
            self.started_at = self._environment.now

    def get_interval(self):
        return self._environment.parameters.checkpoint_interval_seconds or compute_daly_interval(
            self.measured_seconds or self.estimate_cost(),
            SECONDS_PER_RECLAIM / self._environment.parameters.time_scale,
        )

    def estimate_cost(self):
        """Return a checkpoint's duration, for a new coordinator that has not measured one."""
        return self._costs.latency_seconds


class StoreCheckpoints(BlockingCheckpoints):
    def estimate_cost(self):
        return SNAPSHOT_SECONDS / self._environment.parameters.time_scale


class RelaunchTransfers(Transfers):
    """Uploads no bootstrap log. Its `is_saved` replaces the rule of P1."""

    def __init__(self, *parts):
        super().__init__(*parts)
        self._log = self._map._log
        self._redundancy.list_unsaved_groups = self.list_unsaved_groups
        self.is_replicated, self._redundancy.is_saved = self._redundancy.is_saved, self.is_saved

    def is_saved(self, key, digest):
        return self.is_replicated(key, digest)

    def list_unsaved_groups(self, checkpoint_id, digests):
        groups = range(len(digests))
        return [item for item in groups if not self.is_saved((checkpoint_id, item), digests[item])]

    def protect(self, key, digest, **options):
        has_safe_copy = any(member.is_safe for member in self._members.list_holders(key, digest))
        if has_safe_copy and self.is_restore_pending():
            self.keep_holders(key)
        else:
            super().protect(key, digest, **options)

    def is_restore_pending(self):
        """Return whether a relaunched group still needs the link for its own bundle."""
        commit = self._log.tail.newest_commit
        if commit is None or self._map.header.state != "launching":
            return False
        return any(
            self._map.get_owner(group)
            not in self._members.list_holders((commit.checkpoint_id, group), digest)
            for group, digest in enumerate(commit.digests)
        )

    def upload_in_background(self, bundles):
        super().upload_in_background(
            [(key, digest) for key, digest in bundles if not self.is_bootstrap_log(key)]
        )

    def is_bootstrap_log(self, key):
        return key[0] == self._map.header.launch_id


class StoreTransfers(RelaunchTransfers):
    """Saves bundles only in the store. A node that lacks one reads it there, never from a peer."""

    def is_saved(self, key, digest):
        return self._inventory.is_stored(key)

    def protect(self, key, digest, **options):
        if self.is_saved(key, digest):
            return
        for holder in self._members.list_holders(key, digest)[:1]:
            self.needed_ids.add(holder.node_id)
            self.uploads[holder.node_id].append(key)

    def fetch(self, node_id, key, digest):
        if self._inventory.is_stored(key):
            super().fetch(node_id, key, digest)
            if order := self.fetches[node_id].get(key):
                self.fetches[node_id][key] = replace(order, sources=(None,))


class NoticeTransfers(RelaunchTransfers):
    """Commits after a notice as soon as the warned node's bundle is on the spare that will run it.

    The partner copies of that checkpoint are made during the relaunch.
    """

    def find_spares(self, key):
        """Return the spare of each warned group, or None if the bundle needs the usual copies."""
        groups = list_warned_groups(self._takeovers)
        spares = dict(zip(groups, self._hosts.list_spares(), strict=False))
        is_committed = key[0] in self._log.list_referenced_ids()
        return spares if groups and len(spares) == len(groups) and not is_committed else None

    def is_saved(self, key, digest):
        if self.find_spares(key) is None:
            return self.is_replicated(key, digest)
        return any(member.is_safe for member in self._members.list_holders(key, digest))

    def protect(self, key, digest, **options):
        spares = self.find_spares(key)
        if spares is None:
            super().protect(key, digest, **options)
        elif key[1] in spares and not self.is_saved(key, digest):
            self.fetch(spares[key[1]].node_id, key, digest)


COMPONENTS = {
    "A": (AbortingRecovery, NoTakeovers, BlockingSchedule, StoreCheckpoints, StoreTransfers),
    "B": (AbortingRecovery, NoTakeovers, BlockingSchedule, BlockingCheckpoints, RelaunchTransfers),
    "C": (RelaunchRecovery, NoticeTakeovers, PlainSchedule, RelaunchCheckpoints, NoticeTransfers),
}


def install_design():
    """Make every later coordinator of this process use the design that the environment names."""
    base_classes = (Recovery, Takeovers, CutSchedule, Checkpoints, Transfers)
    for base, component in zip(base_classes, COMPONENTS[os.environ[DESIGN_VARIABLE]], strict=True):
        if getattr(coordinator, base.__name__) is not base:
            raise RuntimeError(f"{coordinator.__name__} does not use {base}")
        setattr(coordinator, base.__name__, component)
    if issubclass(coordinator.Checkpoints, BlockingCheckpoints):
        agent.compute_max_risk = lambda *arguments: math.inf  # `--max-loss` is no bound.
    # Numba initialises on its first call, in a time that does not shrink with the time scale.
    # Ranks that are forked after this call skip that, so a relaunch costs only the scaled set-up.
    kernels.mix_bits(np.uint64(0))
