"""Designs A to C, as subclasses of the coordinator's parts.

The private names in use are `_context`, `_map`, `_checkpoints` and `Recovery._choose_hosts`.
"""

import os

import numpy as np
from msgspec.structs import replace

from benchmarks.designs import DESIGN_VARIABLE
from benchmarks.scaled_lab import SECONDS_PER_RECLAIM, SNAPSHOT_SECONDS
from tideover.examples import kernels
from tideover.protocol.coordinator import coordinator
from tideover.protocol.coordinator.checkpoints import Checkpoints
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.intervals import compute_daly_interval


def list_warned_groups(context, rank_map):
    """Return the groups that run on a node with a notice."""
    owners = {group: rank_map.get_owner(group) for group in context.groups}
    return [group for group, owner in owners.items() if owner and owner.deadline is not None]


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

    def start(self, reason, lost_groups=()):
        self.relaunch(reason)

    def advance(self):
        if self.must_abort() and list_warned_groups(self._context, self._map):
            self.relaunch("a node has a notice")
        super().advance()

    def must_abort(self):
        """Return whether a notice ends the ranks at once, without a checkpoint."""
        return self._map.header.state != "running"

    def _choose_hosts(self, group_count, counts):
        hosts = super()._choose_hosts(group_count, counts)
        context = self._context
        commit = (context.log.pending or context.log.tail).newest_commit
        if commit is None or len(hosts) != len(context.groups):
            return hosts
        keys = [(commit.checkpoint_id, group) for group in context.groups]
        return match_hosts(hosts, [context.members.get_copies(key) for key in keys])


class AbortingRecovery(RelaunchRecovery):
    """SIGTERM ends the job and any unfinished checkpoint, so a reclaim needs no detection time."""

    def must_abort(self):
        commit = self._context.log.tail.newest_commit
        return commit is None or not commit.is_final

    def relaunch(self, reason):
        self._checkpoints.attempt = None
        super().relaunch(reason)


class NoTakeovers(Takeovers):
    """Starts no standby."""

    def assign_standbys(self):
        pass

    def needs_early_checkpoint(self):
        return False


class BlockingTakeovers(NoTakeovers):
    """Keeps the ranks at the cut until the checkpoint is saved."""

    def must_pause(self):
        hold = self._checkpoints.hold
        return hold is not None and hold is self._checkpoints.attempt


class NoticeTakeovers(NoTakeovers):
    """After a notice, computes until a spare or the last safe moment, then saves and relaunches."""

    def assign_standbys(self):
        warned_count = len(list_warned_groups(self._context, self._map))
        if 0 < warned_count <= len(self._map.list_spares()) or self.must_pause():
            self.relaunch_reason = "a node has a notice"


class BlockingCheckpoints(Checkpoints):
    """Holds at every cut. Daly's interval counts every reclaim, and `--max-loss` is no bound."""

    measured_seconds = None

    def start(self, *, is_hold):
        super().start(is_hold=True)

    def commit(self):
        attempt = self.attempt
        super().commit()
        if attempt is not None and self.attempt is None:
            self.measured_seconds = self._context.now - attempt.started_at
            # Daly's interval is computing time, so it starts at the end of the checkpoint.
            self.started_at = self._context.now

    def get_interval(self):
        return self._context.parameters.checkpoint_interval_seconds or compute_daly_interval(
            self.measured_seconds or self.estimate_cost(),
            SECONDS_PER_RECLAIM / self._context.parameters.time_scale,
        )

    def estimate_cost(self):
        """Return a checkpoint's duration, for a new coordinator that has not measured one."""
        return self._context.latency_seconds


class StoreCheckpoints(BlockingCheckpoints):
    def estimate_cost(self):
        return SNAPSHOT_SECONDS / self._context.parameters.time_scale


class RelaunchTransfers(Transfers):
    """Neither copies nor uploads bootstrap logs, which only a replacement instance reads."""

    def protect(self, key, digest, **options):
        if self.is_restore_pending():
            options["is_lazy"] = True
        return self.is_bootstrap_log(key) or super().protect(key, digest, **options)

    def is_restore_pending(self):
        """Return whether a relaunched group still needs the link for its own bundle."""
        commit = self._context.log.tail.newest_commit
        if commit is None or self._map.header.state != "launching":
            return False
        return any(
            self._map.get_owner(group)
            not in self._context.members.list_holders((commit.checkpoint_id, group), digest)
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

    def protect(self, key, digest, **options):
        if self.is_bootstrap_log(key) or self._context.is_stored(key):
            return True
        for holder in self._context.members.list_holders(key, digest)[:1]:
            self.needed_ids.add(holder.node_id)
            self.uploads[holder.node_id].append(key)
        return False

    def fetch(self, node_id, key, digest):
        if self._context.is_stored(key):
            super().fetch(node_id, key, digest)
            if order := self.fetches[node_id].get(key):
                self.fetches[node_id][key] = replace(order, sources=(None,))


class NoticeTransfers(RelaunchTransfers):
    """Commits after a notice as soon as the warned node's bundle is on the spare that will run it.

    The partner copies of that checkpoint are made during the relaunch.
    """

    def protect(self, key, digest, **options):
        members, groups = self._context.members, list_warned_groups(self._context, self._map)
        spares = dict(zip(groups, self._map.list_spares(), strict=False))
        is_committed = key[0] in self._context.log.list_referenced_ids()
        if not groups or len(spares) < len(groups) or is_committed or self.is_bootstrap_log(key):
            return super().protect(key, digest, **options)
        if any(member.is_safe for member in members.list_holders(key, digest)):
            return True
        if key[1] in spares:
            self.fetch(spares[key[1]].node_id, key, digest)
        return False


COMPONENTS = {
    "A": (AbortingRecovery, BlockingTakeovers, StoreCheckpoints, StoreTransfers),
    "B": (AbortingRecovery, BlockingTakeovers, BlockingCheckpoints, RelaunchTransfers),
    "C": (RelaunchRecovery, NoticeTakeovers, Checkpoints, NoticeTransfers),
}


def install_design():
    """Make every later coordinator of this process use the design that the environment names."""
    base_classes = (Recovery, Takeovers, Checkpoints, Transfers)
    for base, component in zip(base_classes, COMPONENTS[os.environ[DESIGN_VARIABLE]], strict=True):
        if getattr(coordinator, base.__name__) is not base:
            raise RuntimeError(f"{coordinator.__name__} does not use {base}")
        setattr(coordinator, base.__name__, component)
    # Numba initialises on its first call, in a time that does not shrink with the time scale.
    # Ranks that are forked after this call skip that, so a relaunch costs only the scaled set-up.
    kernels.mix_bits(np.uint64(0))
