"""Decides which bundles must be fetched, copied and uploaded in a round."""

from dataclasses import dataclass

from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.flush import Flush
from tideover.protocol.coordinator.hedging import Hedges
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.loss_bound import LossBound
from tideover.protocol.coordinator.membership import Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.identifiers import BundleKey, parse_epoch
from tideover.protocol.messages import Route


@dataclass(eq=False)
class Replication:
    """Names the bundles. `Transfers` chooses the nodes."""

    _environment: Environment
    _members: Members
    _log: Log
    _inventory: Inventory
    _redundancy: Redundancy
    _map: RankMap
    _hosts: Hosts
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _flush: Flush
    _transfers: Transfers
    _hedges: Hedges
    _termination: Termination
    _loss_bound: LossBound
    _spread_version: object = None  # Of the last state in which no bundle had to change pools.

    def order_loads(self) -> None:
        """Have each node fetch what its instances still have to load."""
        if self._termination.outcome is not None:
            return
        header, newest = self._map.header, self._log.tail.newest_commit
        if header.state == "waiting" and newest is not None:
            # Downloads go on while a relaunch waits for nodes.
            for group, host in self._hosts.find_former_hosts().items():
                key = (newest.checkpoint_id, group)
                self._transfers.fetch(host.node_id, key, newest.digests[group])
        instances = self._map.list_instances()
        for group, route in self._hosts.list_all_routes():
            instance = instances[group]
            is_current = instance is not None and instance.generation == header.generation
            if header.state != "running" or not is_current or group in self._takeovers.by_group:
                self._order_load(group, route)

    def order_protection(self) -> None:
        """Copy the commits."""
        # A commit that is about to be superseded is copied only where it is in danger.
        is_lazy = self._are_links_needed()
        for commit in self._log.list_cached_commits():
            for group in self._redundancy.list_unsaved_groups(commit.checkpoint_id, commit.digests):
                key = (commit.checkpoint_id, group)
                self._transfers.protect(key, commit.digests[group], is_lazy=is_lazy, is_repair=True)
        if not is_lazy:
            self._spread_newest_commit()

    def order_attempt_copies(self) -> None:
        """Copy the attempt. Outside a burst, a load that ranks wait for has the links to itself."""
        attempt = self._checkpoints.attempt
        if attempt is None:
            return
        is_held = attempt is self._checkpoints.hold and self._termination.outcome is None
        may_defer = is_held and not self._transfers.is_upload_exclusive
        moving_groups = set(self._takeovers.list_ready_groups() if may_defer else ())
        moving_groups.difference_update(self._takeovers.list_refused_groups())
        is_burst = len(self._takeovers.list_warned_owners()) > 1
        is_periodic = not (attempt.is_hold or self._takeovers.by_group)
        is_hedged = attempt.is_captured and (is_periodic or self._loss_bound.is_waiting)
        # Its copies would otherwise share the links of the commit's repairs.
        is_repair = not is_hedged and self._transfers.has_repairs()
        is_awaited = self._map.header.state == "restoring"
        for group in attempt.summaries:
            key = (attempt.checkpoint_id, group)
            if group in moving_groups or (moving_groups and not is_burst and self._may_defer(key)):
                self._transfers.defer_copies(key, attempt.digests.get(group))
            else:
                self._transfers.protect(
                    key, attempt.digests.get(group), is_repair=is_repair, is_awaited=is_awaited
                )
        if is_hedged:
            digests = [attempt.digests.get(group) for group in self._environment.groups]
            groups = self._redundancy.list_unsaved_groups(attempt.checkpoint_id, digests)
            self._hedges.order_copies(attempt, groups)

    def order_uploads(self) -> None:
        """Upload the bundles of the flush."""
        if self._log.get_pinned_id() is not None:
            is_lazy = self._are_links_needed()
            for key, digest in self._flush.remaining.items():
                self._transfers.protect(key, digest, is_lazy=is_lazy, is_background=True)
        self._transfers.upload_in_background(list(self._flush.remaining.items()))

    def _spread_newest_commit(self) -> None:
        """A replacement may be in the pool of the holder from which it has loaded."""
        header, newest = self._map.header, self._log.tail.newest_commit
        if newest is None or header.state != "running" or header.position is None:
            return
        if parse_epoch(header.position) < parse_epoch(newest.checkpoint_id):
            return
        if (version := (header.epoch, self._members.state_version)) != self._spread_version:
            orders = [
                self._transfers.spread((newest.checkpoint_id, group), digest)
                for group, digest in enumerate(newest.digests)
            ]
            self._spread_version = None if any(orders) else version

    def _order_load(self, group: int, route: Route) -> None:
        header, newest = self._map.header, self._log.tail.newest_commit
        instance = self._members.get_instance(route)
        order = self._takeovers.create_order(group, route)
        position, digest = order.position, order.digest
        owner = self._map.get_owner(group)
        is_standby = self._takeovers.is_standby(group, route)
        replaces_suspect = owner and owner.is_suspected and is_standby
        if newest is not None and (
            header.state == "launching" or (replaces_suspect and not position)
        ):
            position, digest = newest.checkpoint_id, newest.digests[group]
        elif instance is not None and (
            instance.position == position
            or (instance.generation == header.generation and route == self._map.plan.routes[group])
        ):
            return
        if position is None or position == header.launch_id:
            return
        takeover = self._takeovers.by_group[group] if is_standby else None
        if takeover and takeover.phase == "preloading":
            self._transfers.prefetch(route.node_id, (position, group), digest)
        elif takeover and takeover.phase == "shadowing":
            attempt = self._checkpoints.attempt
            if instance is None or instance.shadow_id != position:
                self._transfers.reserve_link(route.node_id)  # Any delay adds to the shadow's lag.
                if not attempt or attempt.checkpoint_id != position or group in attempt.summaries:
                    self._transfers.load(route.node_id, (position, group), digest)
        elif order.source is None:
            self._transfers.load(route.node_id, (position, group), digest)

    def _are_links_needed(self) -> bool:
        """Return whether a restore, a takeover or a checkpoint is moving bundles."""
        attempt = self._checkpoints.attempt
        is_restoring = self._map.header.state == "restoring" and all(self._map.plan.routes)
        return is_restoring or bool(self._takeovers.by_group or (attempt and not attempt.is_saved))

    def _may_defer(self, key: BundleKey) -> bool:
        owner = self._map.get_owner(key[1])
        is_urgent = any(member.is_urgent for member in self._members.get_copies(key))
        return owner is not None and owner.is_safe and not is_urgent
