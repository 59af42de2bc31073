"""Decides which node fetches, uploads and publishes which bundle."""

from collections import defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from tideover.protocol.coordinator.costs import Costs
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.first_copies import FirstCopies, Request
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.inventory import Inventory
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.redundancy import Redundancy
from tideover.protocol.coordinator.repairs import Repair, Repairs
from tideover.protocol.coordinator.store_workers import StoreWorkers
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import EvacuationOrder, FetchOrder, FirstCopy, Source
from tideover.protocol.placement import assign_partners, get_partner_order

# A flush is staggered: only this many bundles are uploaded at a time.
MAX_BACKGROUND_UPLOADS = 16


@dataclass(eq=False)
class Transfers:
    """Collects the orders of one reconciliation round.

    A copy, upload or publication that is under way keeps its node in later rounds, so a change
    in the membership aborts none of them. Only a node that cannot reach the store is replaced.

    `FirstCopies` schedules the bundles that only departing nodes hold. Such a copy shares its
    links with uploads and loads only if its source has the time.

    Attributes:
        needed_ids: Nodes that an unfinished transfer or an unprotected bundle depends on.
        exclusive_copies: The first copies whose links nothing else may use.
    """

    _environment: Environment
    _members: Members
    _costs: Costs
    _inventory: Inventory
    _redundancy: Redundancy
    _map: RankMap
    _hosts: Hosts
    _takeovers: Takeovers
    _first_copies: FirstCopies
    fetches: dict[str, dict[BundleKey, FetchOrder]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    uploads: dict[str, list[BundleKey]] = field(default_factory=lambda: defaultdict(list))
    publications: dict[str, list[BundleKey]] = field(default_factory=lambda: defaultdict(list))
    needed_ids: set[str] = field(default_factory=set)
    exclusive_copies: list[FirstCopy] = field(default_factory=list)
    is_upload_exclusive: bool = False
    _placement: tuple[dict[str, str], dict[str, list[str]]] = field(
        default_factory=lambda: ({}, {})
    )
    _is_placement_current: bool = False
    _targets: dict[BundleKey, list[str]] = field(default_factory=dict)
    _previous_targets: dict[BundleKey, list[str]] = field(default_factory=dict)
    _copy_started_at: dict[BundleKey, float] = field(default_factory=dict)
    _workers: dict[tuple[str, BundleKey], str] = field(default_factory=dict)
    _previous_workers: dict[tuple[str, BundleKey], str] = field(default_factory=dict)
    _urgent_uploads: set[BundleKey] = field(default_factory=set)
    _deferrable: set[tuple[str, BundleKey]] = field(default_factory=set)
    _background: dict[tuple[str, BundleKey], None] = field(default_factory=dict)
    _started_background: set[tuple[str, BundleKey]] = field(default_factory=set)
    _load_source_ids: set[str] = field(default_factory=set)
    _reserved_ids: set[str] = field(default_factory=set)
    _sole_upload_id: str | None = None
    _are_uploads_deferred: bool = False
    _refused_keys: set[BundleKey] = field(default_factory=set)

    def __post_init__(self) -> None:
        self._store_workers = StoreWorkers(self._environment)
        self._repairs = Repairs(self._environment, self._costs, self._takeovers)

    def start_round(self) -> None:
        """Forget the orders, and remember who carried them out."""
        for orders in (
            self.fetches,
            self.uploads,
            self.publications,
            self.needed_ids,
            self._deferrable,
            self._background,
            self._load_source_ids,
            self._reserved_ids,
            self._urgent_uploads,
        ):
            orders.clear()
        self._previous_targets, self._targets = self._targets, {}
        times, now = self._copy_started_at, self._environment.now
        self._copy_started_at = {key: times.get(key, now) for key in self._previous_targets}
        self._previous_workers, self._workers = self._workers, {}
        self._store_workers.start_round()
        self._first_copies.start_round()
        self._is_placement_current = False
        # A notice may end before a retry, so the first refusal starts the upload.
        states = [member.state for member in self._members.by_node.values()]
        notice_count = sum(bool(state.notice_seconds) for state in states)
        self._refused_keys = {key for state in states if notice_count for key in state.refused_keys}
        self._repairs.start_round(notice_count)

    def restrict_uploads(self, order: EvacuationOrder | None, *, is_deferred: bool) -> None:
        """Upload no checkpoint but that of `order`, if there is one, and none if `is_deferred`."""
        self._are_uploads_deferred = is_deferred
        self._sole_upload_id = order.checkpoint_id if order else None
        self.is_upload_exclusive = bool(order and order.is_exclusive)

    def finish_round(self) -> None:
        """Order the first copies. Withdraw what would share a link with one, or with an upload."""
        first_copies, members = self._first_copies, self._members.by_node
        uploader_ids = {
            node_id
            for node_id in (self.uploads if self.is_upload_exclusive else ())
            if not members[node_id].state.is_store_unreachable
        }
        first_copies.assign_links(uploader_ids)
        for node_id, key in self._deferrable:
            if first_copies.is_link_used(node_id) or node_id in self._reserved_ids:
                self.fetches[node_id].pop(key, None)
        self._order_repairs(uploader_ids)
        self._delay_background_copies()
        if first_copies.copies or uploader_ids:
            self._withdraw_busy_sources(uploader_ids)
        for key, copy in (*first_copies.stuck_copies.items(), *first_copies.copies.items()):
            request = first_copies.requests[key]
            holders = sorted(request.holders, key=lambda item: item.node_id != copy.source_id)
            order = self._create_order(key, request.digest, holders)
            self.fetches[copy.target_id][key] = replace(order, is_source_assigned=True)
        self.exclusive_copies = first_copies.list_exclusive_copies()
        for copy in self.exclusive_copies:
            self._withdraw_uploads(copy)
            self.fetches[copy.target_id] = {
                key: order for key, order in self.fetches[copy.target_id].items() if key == copy.key
            }

    def _delay_background_copies(self) -> None:
        """One starts only on idle links. It then goes on, since they may never be idle for long."""
        previous, self._started_background = self._started_background, set()
        waiting = {}
        for node_id, key in self._background:
            if (node_id, key) in previous and key in self.fetches[node_id]:
                self._started_background.add((node_id, key))
            elif order := self.fetches[node_id].pop(key, None):
                waiting[node_id, key] = order
        all_orders = (orders.values() for orders in self.fetches.values() if waiting)
        busy_sources = {order.sources[0] for orders in all_orders for order in orders}
        for (node_id, key), order in waiting.items():
            if not (self.fetches[node_id] or order.sources[0] in busy_sources):
                self.fetches[node_id][key] = order
                self._started_background.add((node_id, key))
                busy_sources.add(order.sources[0])

    def _order_repairs(self, uploader_ids: set[str]) -> None:
        """They yield to first copies, and to loads on their targets."""
        first_copies = self._first_copies

        def can_receive(repair: Repair) -> bool:
            node_id = repair.target.node_id
            is_busy = first_copies.is_link_used(node_id) or node_id in self._reserved_ids
            return not is_busy and repair.key not in self.fetches[node_id]

        sender_ids = {copy.source_id for copy in first_copies.copies.values()}
        for repair, source in self._repairs.assign_links(sender_ids | uploader_ids, can_receive):
            holders = sorted(repair.holders, key=lambda item: item is not source)
            order = self._create_order(repair.key, repair.digest, holders)
            self.fetches[repair.target.node_id][repair.key] = replace(
                order, is_source_assigned=True
            )

    def _withdraw_busy_sources(self, uploader_ids: set[str]) -> None:
        """Keep other fetches off the links of first copies' sources and of exclusive uploads."""
        sender_ids = {copy.source_id for copy in self._first_copies.copies.values()}
        for orders in self.fetches.values():
            for key, order in list(orders.items()):
                sources = [
                    item for item in order.sources if not item or item.node_id not in sender_ids
                ]
                if not sources or (sources[0] and sources[0].node_id in uploader_ids):
                    del orders[key]
                else:
                    orders[key] = replace(order, sources=tuple(sources))

    def _withdraw_uploads(self, copy: FirstCopy) -> None:
        """An urgent upload yields only to a copy that makes it needless, or can precede it."""
        first_copies, keys = self._first_copies, []
        for key in self.uploads.pop(copy.source_id, ()):
            is_withdrawn = key not in self._urgent_uploads or (
                key not in self._refused_keys
                and first_copies.is_in_time(copy, includes_queue=key != copy.key)
            )
            if not is_withdrawn:
                keys.append(key)
        if keys:
            self.uploads[copy.source_id] = keys

    def fetch(self, node_id: str, key: BundleKey, digest: str | None) -> None:
        """Have the node obtain the bundle, unless it has it."""
        holders = self._list_sources(key, digest)
        if any(member.node_id == node_id for member in holders):
            return
        self.needed_ids.update(member.node_id for member in holders)
        target = self._members.by_node.get(node_id)
        if holders and target and target.is_safe and self._inventory.lacks_safe_copy(key):
            is_load = node_id not in self._costs.late_standby_ids  # Else another node comes first.
            self._first_copies.add_request(Request(key, digest, holders, [node_id], is_load))
        elif (order := self._create_order(key, digest, holders)).sources:
            self.fetches[node_id][key] = order

    def create_contingency_order(self, key: BundleKey, digest: str | None) -> FetchOrder:
        """Return the order that obtains the bundle without the coordinator's node."""
        leader_id = self._environment.leader.node_id
        holders = [item for item in self._list_sources(key, digest) if item.node_id != leader_id]
        return self._create_order(key, digest, holders)

    def load(self, node_id: str, key: BundleKey, digest: str | None) -> None:
        """Have the node obtain a bundle that the ranks wait for."""
        self.fetch(node_id, key, digest)
        if (order := self.fetches[node_id].get(key)) and (source := order.sources[0]):
            self._load_source_ids.add(source.node_id)
            self.reserve_link(node_id)

    def prefetch(self, node_id: str, key: BundleKey, digest: str | None) -> None:
        """Have the node obtain a bundle that nothing waits for, after any first copies."""
        if not self._inventory.lacks_safe_copy(key):
            self._deferrable.add((node_id, key))
            self.fetch(node_id, key, digest)

    def reserve_link(self, node_id: str) -> None:
        """Send the node nothing but loads and first copies."""
        self._reserved_ids.add(node_id)

    def keep_holders(self, key: BundleKey) -> None:
        """Keep the bundle's holders from being dismissed."""
        self.needed_ids.update(member.node_id for member in self._members.get_copies(key))

    def protect(
        self,
        key: BundleKey,
        digest: str | None,
        *,
        is_lazy: bool = False,
        is_repair: bool = False,
        is_awaited: bool = False,
        is_background: bool = False,
    ) -> None:
        """Order the copies that the bundle lacks to be saved without any warned node.

        With `is_lazy`, the copy on a warned node is replaced only when that node is about to go. A
        lost copy then waits only for a load from the same holder, which would take twice as long.
        With `is_repair`, `Repairs` schedules the copies in a burst. `is_awaited` is as there.
        With `is_background`, a further copy lets those of other checkpoints go first.
        """
        if self._redundancy.is_saved(key, digest):
            return
        holders = self._members.list_holders(key, digest)
        safe_count = sum(member.is_safe for member in holders)
        target_count = min(
            self._environment.parameters.replica_count, len(self._redundancy.safe_members)
        )
        self.keep_holders(key)
        is_lazy &= key[0] != self._sole_upload_id  # Every other upload waits for this one.
        if is_lazy and safe_count and self._may_postpone(key, holders, max(2, target_count)):
            return
        targets = self._targets[key] = self._choose_targets(key, digest, target_count)
        lacks_nodes = target_count < 2 or any(self._lacks_room(item, key) for item in targets)
        lacks_nodes |= key[0] == self._sole_upload_id or key in self._refused_keys
        if holders and (lacks_nodes or all(member.is_quarantined for member in holders)):
            self._upload_urgently(key, holders)
        # A warned node's link makes one copy at full rate, and that copy is the source of the next.
        if targets and self._inventory.lacks_safe_copy(key):
            if sources := self._list_sources(key, digest):
                self._first_copies.add_request(Request(key, digest, sources, targets[::-1]))
            return
        is_scheduled = is_repair and safe_count and self._repairs.is_burst
        sources = self._list_sources(key, digest) if is_scheduled else []
        for node_id in targets:
            if sources:
                if (target := self._members.by_node[node_id]) not in sources:
                    self._repairs.requests.append(Repair(key, digest, sources, target, is_awaited))
                continue
            if key not in self.fetches[node_id]:
                self._deferrable.add((node_id, key))
                if is_background and safe_count:
                    self._background[node_id, key] = None
            self.fetch(node_id, key, digest)

    def has_repairs(self) -> bool:
        """Return whether this round has asked for a repair or a first copy so far."""
        return bool(self._repairs.requests or self._first_copies.requests)

    def defer_copies(self, key: BundleKey, digest: str | None) -> None:
        """Order no copy of the bundle yet. An evacuation's upload of it goes on."""
        self.keep_holders(key)
        is_evacuated = key[0] == self._sole_upload_id and not self._redundancy.is_saved(key, digest)
        if is_evacuated and (holders := self._members.list_holders(key, digest)):
            self._upload_urgently(key, holders)

    def upload(self, key: BundleKey, digest: str | None) -> None:
        """Have a holder upload a bundle that the ranks wait for."""
        if holders := self._members.list_holders(key, digest):
            self._upload_urgently(key, holders)

    def spread(self, key: BundleKey, digest: str) -> bool:
        """Copy a bundle whose holders share a pool to a partner in another. Return whether so."""
        holders = [item for item in self._members.list_holders(key, digest) if item.is_safe]
        domains = {member.node.failure_domain for member in holders}
        if len(holders) < 2 or len(domains) > 1 or self._inventory.is_stored(key):
            return False
        owner = self._map.get_owner(key[1])
        for node_id in self._get_partners().get(owner.node_id, ()) if owner else ():
            partner = self._members.by_node[node_id]
            if partner.node.failure_domain not in domains and not partner.state.refusals:
                self._deferrable.add((node_id, key))
                self.fetch(node_id, key, digest)
                return True
        return False

    def upload_in_background(self, bundles: list[tuple[BundleKey, str | None]]) -> None:
        """Upload a few of the `bundles` that the store lacks, those with few safe copies first.

        They all wait while there is an urgent upload. None starts while the output is published.
        """
        running = [item for item in bundles if ("upload", item[0]) in self._previous_workers]
        remaining = self._list_uploadable(running)
        if len(remaining) < MAX_BACKGROUND_UPLOADS and not self.publications:
            remaining = self._list_uploadable(bundles)
        for key, holders in remaining[: 0 if self._urgent_uploads else MAX_BACKGROUND_UPLOADS]:
            self._assign_worker("upload", key, holders, self.uploads)

    def publish(self, key: BundleKey, digest: str) -> None:
        """Have one holder of the bundle publish its output files."""
        holders = self._members.list_holders(key, digest)
        self._assign_worker("publish", key, holders, self.publications)

    def get_upload_rate(self) -> float | None:
        """Return each uploading or publishing node's share of the flush bandwidth.

        Uploads that must end within a notice are not limited.
        """
        uploaders = (self._members.by_node[node_id] for node_id in self.uploads)
        if self._urgent_uploads and any(item.state.notice_seconds for item in uploaders):
            return None
        total = self._environment.parameters.flush_bytes_per_second
        node_count = max(len(self.uploads), len(self.publications))
        return total / node_count if total and node_count else None

    def _list_uploadable(
        self, bundles: list[tuple[BundleKey, str | None]]
    ) -> list[tuple[BundleKey, list[Member]]]:
        remaining = [
            (key, holders)
            for key, digest in bundles
            if not self._inventory.is_stored(key)
            and not self._inventory.is_corrupt_in_store(key)
            and ("upload", key) not in self._workers
            and (holders := self._members.list_holders(key, digest))
        ]
        remaining.sort(
            key=lambda item: (
                ("upload", item[0]) not in self._previous_workers,
                not any(item[0] in member.uploading for member in item[1]),
                sum(member.is_safe for member in item[1]),
            )
        )
        return remaining

    def _upload_urgently(self, key: BundleKey, holders: list[Member]) -> None:
        self._urgent_uploads.add(key)
        self._assign_worker("upload", key, holders, self.uploads)

    def _assign_worker(
        self, task: str, key: BundleKey, holders: list[Member], orders: dict[str, list[BundleKey]]
    ) -> None:
        is_allowed = self._sole_upload_id in (None, key[0]) and not self._are_uploads_deferred
        if (task, key) in self._workers or (task == "upload" and not is_allowed):
            return
        owner = self._map.get_owner(key[1])
        worker = self._store_workers.choose_worker((task, key), holders, owner)
        self._workers[task, key] = worker.node_id
        self.needed_ids.add(worker.node_id)
        orders[worker.node_id].append(key)
        own = self._members.by_node.get(self._environment.leader.node_id)
        can_help = own is not None and not (own.state.is_store_unreachable or own.state.refusals)
        if own and can_help and self._store_workers.have_all_failed((task, key)):
            self.fetch(own.node_id, key, self._members.get_copies(key)[worker])

    def _lacks_room(self, node_id: str, key: BundleKey) -> bool:
        return self._members.by_node[node_id].lacks_room(key)

    def _is_full(self, node_id: str) -> bool:
        return bool(self._members.by_node[node_id].state.refusals)

    def _list_sources(self, key: BundleKey, digest: str | None) -> list[Member]:
        copies = self._members.get_copies(key).items()
        holders = [member for member, held in copies if digest is None or held in (None, digest)]
        holders.sort(key=lambda item: (item.is_suspected, item.is_quarantined, not item.is_safe))
        return holders

    def _create_order(
        self, key: BundleKey, digest: str | None, holders: list[Member]
    ) -> FetchOrder:
        sources = tuple(Source(member.node_id, member.node.address) for member in holders)
        return FetchOrder(
            key, digest, (*sources, None) if self._inventory.is_stored(key) else sources
        )

    def _may_postpone(self, key: BundleKey, holders: list[Member], replica_count: int) -> bool:
        if any(member.is_urgent for member in holders):
            return False
        is_link_busy = all(member.node_id in self._load_source_ids for member in holders)
        if key not in self._copy_started_at:
            return len(holders) >= replica_count or is_link_busy
        # A load that is ordered a moment after the copy must not share the link for all its time.
        copy_seconds = self._environment.now - self._copy_started_at[key]
        return is_link_busy and copy_seconds < self._costs.highest.transfer_seconds / 2

    def _choose_targets(self, key: BundleKey, digest: str | None, count: int) -> list[str]:
        """Return the safe nodes that should hold the bundle, those that already do included."""
        members, group = self._members, key[1]
        copies = members.get_copies(key).items()
        takeover = self._takeovers.by_group.get(group)
        route = takeover.target if takeover else self._map.plan.routes[group]
        candidates = [
            *(member.node_id for member, held in copies if held is None or digest in (None, held)),
            *self._previous_targets.get(key, ()),
            *([route.node_id] if route else ()),
        ]
        targets = [
            node_id
            for node_id in dict.fromkeys(candidates)
            if node_id in members.by_node and members.by_node[node_id].is_safe
        ][:count]
        if len(targets) < count:
            partners = self._get_partners()
            if not targets:
                base_ids = [item.node_id for item in self._first_copies.list_base_holders(group)]
                targets.append(base_ids[0] if base_ids else list(partners)[group % len(partners)])
            if self._repairs.is_burst and not (route and route.node_id == targets[0]):
                candidates = self._list_least_loaded(targets[0], key)
            else:
                candidates = partners.get(targets[0]) or self._list_other_nodes(targets[0], group)
            targets += [node_id for node_id in candidates if node_id not in targets]
        return self._replace_full_targets(key, targets[:count])

    def _replace_full_targets(self, key: BundleKey, targets: list[str]) -> list[str]:
        """A target without room stays, and keeps trying, if no other node may have any."""
        kept = [node_id for node_id in targets if not self._lacks_room(node_id, key)]
        if len(kept) == len(targets):
            return targets
        others = self._list_other_nodes((kept or targets)[0], key[1])
        others.sort(key=lambda node_id: (self._lacks_room(node_id, key), self._is_full(node_id)))
        return list(dict.fromkeys(kept + others))[: len(targets)]

    def _list_least_loaded(self, node_id: str, key: BundleKey) -> list[str]:
        """Return the further holders for a bundle whose group has no safe node, best first.

        On the holder's partner such bundles would collect, until two notices exceed the two links.
        """
        members = self._members.by_node
        groups: dict[str, set[int]] = defaultdict(set)
        for member in self._redundancy.safe_members:
            groups[member.node_id].update(group for (_, group), _ in member.state.bundles)
        for (_, group), node_ids in (*self._previous_targets.items(), *self._targets.items()):
            for target_id in node_ids:
                groups[target_id].add(group)
        domain, other_groups = members[node_id].node.failure_domain, groups[node_id] - {key[1]}

        def get_rating(other_id: str) -> tuple[tuple[bool, bool], bool, int, bool, int]:
            member = members[other_id]
            return (
                get_partner_order(domain, member.node.failure_domain),
                self._costs.is_slow(member),
                len(groups[other_id] & other_groups),
                key[1] not in groups[other_id],
                len(groups[other_id]),
            )

        return sorted(self._list_other_nodes(node_id, key[1]), key=get_rating)

    def _list_other_nodes(self, node_id: str, group: int) -> list[str]:
        """Return the partners for a holder outside the placement, best first."""
        domain = self._members.by_node[node_id].node.failure_domain
        safe_members = self._redundancy.safe_members
        offset = group % len(safe_members)
        others = safe_members[offset:] + safe_members[:offset]
        others.sort(key=lambda member: get_partner_order(domain, member.node.failure_domain))
        return [member.node_id for member in others]

    def _get_partners(self) -> dict[str, list[str]]:
        """Place copies on nodes that run ranks. Spares hold copies only if those are too few."""
        if not self._is_placement_current:
            self._is_placement_current = True
            replica_count, counts = (
                self._environment.parameters.replica_count,
                self._hosts.count_groups(),
            )
            hosts = [member for member in self._redundancy.safe_members if counts[member.node_id]]
            domains = {
                member.node_id: member.node.failure_domain
                for member in (
                    hosts if len(hosts) >= replica_count else self._redundancy.safe_members
                )
            }
            if domains != self._placement[0]:
                partners = assign_partners(domains, replica_count, self._placement[1])
                self._placement = (domains, partners)
        return self._placement[1]
