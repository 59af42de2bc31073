"""Finds the coordinator through the store, and decides when to campaign for the role.

Safety comes from the log alone: a leader record takes the next slot, so the previous leader's next
append collides. The timers here only keep a cut-off node from deposing a healthy leader.
"""

import bisect
import math
import zlib

from msgspec.structs import replace

from tideover.protocol import events, history, instructions
from tideover.protocol.identifiers import NO_BALLOT, Ballot, BundleKey
from tideover.protocol.instructions import Output
from tideover.protocol.liveness import HeartbeatTracker
from tideover.protocol.messages import NodeDescription
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Leader, Outcome, Record

ELECTION_READ_ID = "election"
# After this many failure timeouts without its live coordinator, a node exits to be replaced.
EXCLUSION_TIMEOUTS = 20
# After this many, it reports why it has none. An election ends sooner.
REPORT_TIMEOUTS = 3
# The nodes of the groups from each of these indices on turn to the store one heartbeat later. A
# new leader has usually reached them by then, so only a few nodes read the log and campaign.
SUCCESSION_THRESHOLDS = (4, 16, 64, 256)
# Counting the cut-off nodes takes a request per node, so a few nodes count first. The others,
# divided by the same thresholds, follow at intervals of this many failure timeouts.
COUNTING_DELAY_TIMEOUTS = 3
# While the leader is in doubt, the spares, the nodes of this many groups and about as many others
# read the store every heartbeat. The rest use `store_poll_seconds`.
FREQUENT_READER_COUNT = 16


class Election:
    """One agent's knowledge of who leads.

    Attributes:
        leader: The holder of the highest known ballot. Lower ballots are never followed.
        heard_at: When the leader last sent a message, or became known.
        is_leader_without_store: The leader's last heartbeat said that it cannot read the log.
        outcome: Set when the log says that this run of the job has ended.
        is_excluded: A live leader has long been unreachable, and needs nothing from this node.
        succession_index: The node's first group. 0 for a spare, which no new leader knows of.
    """

    def __init__(
        self,
        node: NodeDescription,
        parameters: Parameters,
        start_index: int | None,
        output: Output,
    ) -> None:
        self.leader: Leader | None = None
        self.heard_at = -math.inf
        self.is_leader_without_store = False
        self.outcome: Outcome | None = None
        self.is_excluded = False
        self.succession_index = 0
        self._node = node
        self._parameters = parameters
        self._start_index = start_index
        self._output = output
        self._heartbeats = HeartbeatTracker(parameters.failure_timeout_seconds)
        self._campaign: Record | None = None
        self._is_reading = False
        self._read_at = -math.inf
        self._watched_since: float | None = None
        self._trusts_refusal = True
        self._has_had_leader = False
        self._is_leader_gone = False
        self._gone_at = -math.inf
        self._leader_member_count: int | None = None
        counting_index = zlib.crc32(node.node_id.encode()) % parameters.group_count
        self._counting_delay_count = bisect.bisect(SUCCESSION_THRESHOLDS, counting_index)
        self._is_frequent_reader = counting_index < FREQUENT_READER_COUNT
        self._term_count = 0
        self._is_wait_reported = False
        self.campaign_base: Record | None = None

    @property
    def ballot(self) -> Ballot:
        """The highest known ballot."""
        return self.leader.ballot if self.leader else NO_BALLOT

    def learn(self, leader: Leader | None, now: float) -> None:
        """Follow `leader` if its ballot is higher than any known one."""
        if leader is not None and leader.ballot > self.ballot:
            # A refusal may come from a firewall, so it proves nothing about a new leader.
            self._trusts_refusal = self.leader is None
            self.leader, self.is_leader_without_store = leader, False
            self._reset_timers(now)

    def note_message(self, now: float) -> None:
        """The leader sent a message."""
        self._trusts_refusal = self._has_had_leader = True
        self._reset_timers(now)

    def note_refusal(self, now: float) -> None:
        """The leader's host says that the leader is not there."""
        if self._trusts_refusal and not self._is_leader_gone:
            self.note_resignation(now)

    def note_resignation(self, now: float) -> None:
        """The leader says that it does not lead."""
        if not self._is_leader_gone:
            self._is_leader_gone, self._gone_at = True, now
            self._read_at = -math.inf

    def note_pause(self, now: float) -> None:
        """This process did not run for a while, so the leader's silence means nothing."""
        self._watched_since = None
        self.heard_at = max(self.heard_at, now - self._parameters.failure_timeout_seconds / 2)

    def is_suspicious(self, now: float) -> bool:
        """Return whether the leader is unknown, gone or silent."""
        is_silent = now - self.heard_at > self._parameters.failure_timeout_seconds / 2
        return self.leader is None or self._is_leader_gone or is_silent

    def is_watching_store(self, now: float) -> bool:
        """Return whether another leader could take over without this node being told."""
        if self.is_leader_without_store or self.leader is None:
            return True
        delay_count = bisect.bisect(SUCCESSION_THRESHOLDS, self.succession_index)
        since = now - delay_count * self._parameters.heartbeat_seconds
        is_silent = since - self.heard_at > self._parameters.failure_timeout_seconds / 2
        return is_silent or (self._is_leader_gone and since >= self._gone_at)

    def is_cut_off(self, now: float) -> bool:
        """Return whether a known leader has been silent for the whole failure timeout."""
        is_silent = now - self.heard_at > self._parameters.failure_timeout_seconds
        return self.leader is not None and is_silent

    def needs_heartbeat(self, now: float) -> bool:
        """Return whether this node, if it does not lead, must write heartbeats to the store.

        A node that has never had a leader holds nothing, and counts only against a live one. A few
        such nodes write anyway, which shows commands that the job is running.
        """
        if self.leader is None or not self.is_watching_store(now):
            return False
        alive_ids = (heartbeat.node_id for heartbeat in self._heartbeats.list_alive())
        return self._has_had_leader or self._is_frequent_reader or self.leader.node_id in alive_ids

    def list_ordered_uploads(self, now: float) -> tuple[BundleKey, ...]:
        """Return the bundles that the unreachable leader's heartbeat asks this node to upload."""
        return tuple(
            key
            for heartbeat in (self._heartbeats.list_alive() if self.is_cut_off(now) else ())
            if self.leader is not None and heartbeat.node_id == self.leader.node_id
            for key, node_id in heartbeat.upload_orders
            if node_id == self._node.node_id
        )

    def get_heartbeat_period_seconds(self) -> float:
        """Return the period of those heartbeats, which must change within each failure timeout."""
        return min(self._get_read_period_seconds(), self._parameters.failure_timeout_seconds / 3)

    def poll(self, now: float) -> None:
        """Read the store while the leader is in doubt."""
        is_due = now - self._read_at >= self._get_read_period_seconds()
        if self.is_watching_store(now) and is_due and not (self._is_reading or self._campaign):
            self._is_reading, self._read_at = True, now
            leader_ids = (self.leader.node_id,) if self.leader else ()
            self._output.append(
                instructions.ReadStore(
                    ELECTION_READ_ID, leader_ids, member_count=self._leader_member_count
                )
            )
        self._report_wait(now)

    def handle_store_read(self, event: events.StoreRead, now: float) -> None:
        """Follow the recorded leader, or campaign if it is dead or leads the smaller group."""
        self._is_reading = False
        self._heartbeats.observe(event.heartbeats, now)
        tail = event.tail
        self._observe(tail, now)
        if self.outcome is not None or (not self.is_suspicious(now) and not self._is_vacant(tail)):
            return
        if self._watched_since is None:
            self._watched_since = self._heartbeats.watched_seconds
        if self._is_vacant(tail) or self._is_leader_known_gone() or self._should_depose():
            ballot = (self.ballot[0] + 1, 0)
            self.campaign_base = tail
            # A stop request applies to the runs that began before it, as an outcome does.
            if (tail.stop_request_index or 0) <= (self._start_index or 0):
                tail = replace(tail, stop_request_index=None)
            self._campaign = tail.with_leader(
                Leader(ballot, self._node.node_id, self._node.address)
            )
            self._output.append(instructions.Append(self._campaign))
        elif (
            self._get_watched_seconds()
            > EXCLUSION_TIMEOUTS * self._parameters.failure_timeout_seconds
        ):
            self.is_excluded = self.leader is not None and any(
                heartbeat.node_id == self.leader.node_id and heartbeat.is_self_sufficient
                for heartbeat in self._heartbeats.list_alive()
            )

    def handle_slot(self, record: Record, now: float) -> bool:
        """Return whether `record` makes this node the leader."""
        campaign = self._campaign
        if campaign is None or campaign.index != record.index:
            self._observe(record, now)
            return False
        self._campaign = None
        has_won = record == campaign and record.ballot > self.ballot
        self._term_count += has_won
        if record == campaign:
            self._output.append(history.RecordAppended(record.index, "leader", None, None, None))
        self._watched_since = None
        self._observe(record, now)
        return has_won

    def _observe(self, record: Record, now: float) -> None:
        if self._start_index is None:
            self._start_index = record.index
        outcome = record.outcome
        if outcome and (outcome.state == "finished" or record.index > self._start_index):
            self.outcome = outcome
        self.learn(record.leader, now)

    def _report_wait(self, now: float) -> None:
        """Say once why this node has no coordinator. In a large job, only a few nodes do."""
        timeout = REPORT_TIMEOUTS * self._parameters.failure_timeout_seconds
        leader, is_new = self.leader, self._is_frequent_reader and not self._is_wait_reported
        if leader is None or not is_new or now - self.heard_at < timeout:
            return
        prefix = f"this node cannot reach the coordinator {leader.node_id}"
        if (self._is_reading or self._campaign) and now - self._read_at > timeout / 2:
            message = f"{prefix}, and waits for the store, without which no other can be elected"
        elif any(item.node_id == leader.node_id for item in self._heartbeats.list_alive()):
            message = f"{prefix}, which runs: check the firewall and the route to {leader.address}"
        else:
            return
        self._is_wait_reported = True
        self._output.append(history.Problem(message=message))

    def _get_read_period_seconds(self) -> float:
        is_successor = self._has_had_leader and self.succession_index < FREQUENT_READER_COUNT
        if is_successor or self._is_frequent_reader:
            return self._parameters.heartbeat_seconds
        return self._parameters.store_poll_seconds

    def _get_watched_seconds(self) -> float:
        return self._heartbeats.watched_seconds - (self._watched_since or 0.0)

    def _is_vacant(self, tail: Record) -> bool:
        return (tail.leader is None or tail.outcome is not None) and tail.ballot >= self.ballot

    def _is_leader_known_gone(self) -> bool:
        """A leader known only from the log may have a delegate that has yet to record itself."""
        is_overdue = self._get_watched_seconds() >= self._parameters.failure_timeout_seconds / 2
        return self._is_leader_gone and (self._has_had_leader or is_overdue)

    def _should_depose(self) -> bool:
        timeout, alive = self._parameters.failure_timeout_seconds, self._heartbeats.list_alive()
        leader_id = self.leader.node_id if self.leader else None
        member_count = next(
            (heartbeat.member_count for heartbeat in alive if heartbeat.node_id == leader_id), None
        )
        counting_delay_seconds = self._counting_delay_count * COUNTING_DELAY_TIMEOUTS * timeout
        is_counting = self._get_watched_seconds() >= counting_delay_seconds
        self._leader_member_count = member_count if is_counting else None
        if self._get_watched_seconds() < timeout:
            return False
        if member_count is None:
            return True
        # A node that has led before waits longer, in case it is the one that is isolated.
        if self._get_watched_seconds() < timeout * (1 + min(self._term_count, 4)):
            return False
        cut_off_ids = {heartbeat.node_id for heartbeat in alive if heartbeat.is_cut_off}
        return len(cut_off_ids | {self._node.node_id}) > member_count

    def _reset_timers(self, now: float) -> None:
        self.heard_at, self._is_wait_reported = now, False
        self._watched_since = None
        self._is_leader_gone, self._leader_member_count = False, None
