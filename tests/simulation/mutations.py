"""Deliberate protocol defects. Each function patches the production state machines."""

from msgspec.structs import replace

from tests.simulation.files import FileServer
from tests.simulation.ranks import Instance
from tideover.protocol import agent, instructions, records
from tideover.protocol.cache import CacheState
from tideover.protocol.coordinator import redundancy
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.coordinator import Coordinator
from tideover.protocol.coordinator.cut import CutState
from tideover.protocol.coordinator.cut_progress import CutProgress
from tideover.protocol.coordinator.first_copies import FirstCopies, Priority
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.recovery import Recovery
from tideover.protocol.coordinator.restore_point import RestorePoint
from tideover.protocol.coordinator.retention import Retention
from tideover.protocol.coordinator.transfers import Transfers
from tideover.protocol.hold_fence import HoldFence
from tideover.protocol.identifiers import parse_epoch
from tideover.protocol.instance import InstanceState
from tideover.protocol.records import Commit, Record
from tideover.protocol.risk import RiskClock


def commit_on_one_copy(monkeypatch):
    monkeypatch.setattr(redundancy, "is_replicated", lambda copy_count, *_: copy_count > 0)


def release_early(monkeypatch):
    """Release the newest commit as soon as the next checkpoint is captured."""
    list_retained_ids = Retention.list_ids

    def list_fewer_ids(self):
        attempt, newest = self._checkpoints.attempt, self._log.tail.newest_commit
        is_released = attempt and attempt.is_captured and newest and not attempt.is_output
        retained_ids = list_retained_ids(self)
        return tuple(
            item for item in retained_ids if not (is_released and item == newest.checkpoint_id)
        )

    monkeypatch.setattr(Retention, "list_ids", list_fewer_ids)


def skip_epoch_check(monkeypatch):
    """Let running ranks of an older generation pass for ranks that have rolled back."""
    reconcile, resume = InstanceState.reconcile, Instance.resume

    def reconcile_without_check(self, order, plan, directive, ballot):
        is_stale = self.report.generation != plan.header.generation
        if self.report.phase == "running" and is_stale and order.position:
            self._hold(order.position, self._held_step)
        reconcile(self, order, plan, directive, ballot)

    def resume_in_any_phase(instance, generation):
        instance.is_held = True
        resume(instance, generation)

    monkeypatch.setattr(InstanceState, "reconcile", reconcile_without_check)
    monkeypatch.setattr(Instance, "resume", resume_in_any_phase)


def accept_piece_of_another_step(monkeypatch):
    """Load the group's oldest cached checkpoint in place of the ordered one."""
    load = InstanceState._load

    def load_oldest(self, order):
        cached_ids = [
            checkpoint_id
            for (checkpoint_id, group), digest in self._cache.digests.items()
            if digest and group == self._group
        ]
        if cached_ids and order.position:
            phase = self.report.phase
            load(self, replace(order, position=min(cached_ids, key=parse_epoch), digest=None))
            if self.report.phase != phase:
                self._loading = (order.position, self._loading[1])
        else:
            load(self, order)

    monkeypatch.setattr(InstanceState, "_load", load_oldest)


def restore_older_commit(monkeypatch):
    """Roll back to the store level although a newer commit is in memory."""
    restore_groups, newest_commit = Recovery.restore_groups, Record.newest_commit.fget
    older_commit = property(lambda self: self.newest_store_commit or newest_commit(self))

    def restore_with_older_commit(self):
        with monkeypatch.context() as context:
            context.setattr(Record, "newest_commit", older_commit)
            restore_groups(self)

    list_retained_ids = Retention.list_ids
    monkeypatch.setattr(Recovery, "restore_groups", restore_with_older_commit)
    monkeypatch.setattr(
        Retention,
        "list_ids",
        lambda self: (*list_retained_ids(self), *self._log.list_referenced_ids()),
    )


def revoke_without_cause(monkeypatch):
    """Revoke the newest commit at every rollback."""
    roll_back = Recovery.roll_back

    def roll_back_and_revoke(self, *arguments):
        roll_back(self, *arguments)
        log = self._log
        if log.tail.newest_commit and not log.pending:
            RestorePoint._revoke(self._restore_point, log.tail.newest_commit, [0])

    monkeypatch.setattr(Recovery, "roll_back", roll_back_and_revoke)


def publish_before_commit(monkeypatch):
    """Publish the output files of every capture at once."""
    add_bundle = CacheState._add_bundle

    def add_and_publish(self, key, digest):
        add_bundle(self, key, digest)
        self._publish(key, is_final=False)

    monkeypatch.setattr(CacheState, "_add_bundle", add_and_publish)


def relaunch_on_notice(monkeypatch):
    """Restart all ranks in place of a takeover."""
    move_ranks = Coordinator._move_ranks

    def schedule_relaunch(self):
        stop = self._checkpoints.hold or self._checkpoints.switch
        if self._takeovers.by_group and stop and stop.is_captured:
            self._recovery.relaunch("injected")
        else:
            move_ranks(self)

    monkeypatch.setattr(Coordinator, "_move_ranks", schedule_relaunch)


def never_checkpoint_again(monkeypatch):
    """Ignore the bound on lost work."""
    monkeypatch.setattr(Checkpoints, "get_interval", lambda self: 1e9)
    never_pause(monkeypatch)


def never_pause(monkeypatch):
    """Let the ranks run on while no commit follows."""
    monkeypatch.setattr(agent, "PAUSE_SHARE", 1e9)


def forget_risk_in_takeover(monkeypatch):
    """Let a replacement count the time at risk from its own start."""
    restart = RiskClock.restart
    monkeypatch.setattr(
        RiskClock, "restart", lambda self, position, _: restart(self, position, None)
    )


def count_capture_as_commit(monkeypatch):
    note_capture = RiskClock.note_capture

    def note_as_commit(self, checkpoint_id):
        note_capture(self, checkpoint_id)
        self.note_commit(checkpoint_id)

    monkeypatch.setattr(RiskClock, "note_capture", note_as_commit)


def share_links_of_first_copies(monkeypatch):
    """Start every first copy at once."""
    monkeypatch.setattr(
        FirstCopies, "_add_copy", lambda self, copy: self.copies.update({copy.key: copy})
    )


def copy_attempt_before_commit(monkeypatch):
    get_priority = FirstCopies._get_priority

    def demote_commit(self, request):
        priority = get_priority(self, request)
        return Priority.FLUSH if priority == Priority.DUE_COMMIT else priority

    monkeypatch.setattr(FirstCopies, "_get_priority", demote_commit)


def send_from_one_holder(monkeypatch):
    def list_first_holder(self, request):
        return [min(request.holders, key=lambda member: member.node_id)]

    monkeypatch.setattr(FirstCopies, "_list_sources", list_first_holder)


def upload_beside_first_copy(monkeypatch):
    monkeypatch.setattr(Transfers, "_withdraw_uploads", lambda self, copy: None)


def save_before_drain(monkeypatch):
    monkeypatch.setattr(CutState, "is_drained", property(lambda self: bool(self.positions)))


def switch_before_drain(monkeypatch):
    is_drained = CutState.is_drained.fget

    def is_drained_or_switch(self):
        return bool(self.positions) if self.moving_groups else is_drained(self)

    monkeypatch.setattr(CutState, "is_drained", property(is_drained_or_switch))


def resume_shadow_without_load(monkeypatch):
    """Let a shadow that has reached the end of its log pass for its source."""
    load = InstanceState._load

    def skip_pull(self, order):
        if order.source is None:
            load(self, order)
        else:
            self._hold(order.position, self._held_step)

    monkeypatch.setattr(InstanceState, "_load", skip_pull)


def thaw_after_own_capture(monkeypatch):
    """Let a group go on before the others have saved."""
    finish_capture = InstanceState._finish_capture

    def finish_and_thaw(self, summary):
        finish_capture(self, summary)
        if self.report.phase == "running":
            self._output.append(instructions.EndCut(self._id, is_held=False))

    monkeypatch.setattr(InstanceState, "_finish_capture", finish_and_thaw)


def save_before_all_are_frozen(monkeypatch):
    """Let the first frozen group stand for all."""
    collect_reports = CutState.collect_reports

    def collect_first_position(self, instances, now):
        collect_reports(self, instances, now)
        cuts = [item.cut for item in instances if item and item.cut and item.cut.position]
        if self.phase == "freeze" and cuts and cuts[0].cut_id == self.cut_id:
            self.positions = (replace(cuts[0].position, byte_balance=0),)

    monkeypatch.setattr(CutState, "collect_reports", collect_first_position)


def label_every_cut_as_boundary(monkeypatch):
    monkeypatch.setattr(CutState, "list_boundary_words", lambda self: [1])


def label_every_cut_as_return(monkeypatch):
    begin_save = CutState.begin_save

    def begin_with_return_label(self, *arguments, **keywords):
        begin_save(self, *arguments, **keywords)
        self.label = replace(self.label, stage="return")

    monkeypatch.setattr(CutState, "begin_save", begin_with_return_label)


def add_up_separate_obstacles(monkeypatch):
    """Keep the obstructed time after a cut has succeeded."""
    advance_attempt = CutProgress.advance_attempt

    def advance_without_reset(self):
        seconds = self._obstructed_seconds
        advance_attempt(self)
        self._obstructed_seconds = max(seconds, self._obstructed_seconds)

    monkeypatch.setattr(CutProgress, "advance_attempt", advance_without_reset)


def pause_later(monkeypatch):
    """Pause the ranks at 130% of `max_loss_seconds`."""
    monkeypatch.setattr(agent, "PAUSE_SHARE", 1.3)


def order_commits_by_step(monkeypatch):
    """Of two commits of one step, let the one in the store be the newer."""
    monkeypatch.setattr(Commit, "order", property(lambda self: (self.step, self.level, ())))


def retire_newest_boundary(monkeypatch):
    with_commit = Record.with_commit

    def with_two_store_commits(self, *arguments):
        record = with_commit(self, *arguments)
        count = records.STORE_COMMIT_COUNT + (record.newest_commit.level == "memory")
        return replace(record, commits=record.commits[:count])

    monkeypatch.setattr(Record, "with_commit", with_two_store_commits)


def return_before_flush(monkeypatch):
    def has_returned(self):
        return any(commit.stage in ("return", "epilogue") for commit in self.tail.commits)

    monkeypatch.setattr(Log, "may_return", has_returned)


def remove_hold_fence(monkeypatch):
    """Let a held group serve the file calls of peers that have resumed."""
    monkeypatch.setattr(HoldFence, "blocks_frame", lambda self, sender_mark: False)


def resume_before_confirmation(monkeypatch):
    """Let ranks leave a hold before their file server has."""
    leave_hold = FileServer.leave_hold

    def leave_without_wait(self):
        leave_hold(self)
        self.is_leaving_hold = False

    monkeypatch.setattr(FileServer, "leave_hold", leave_without_wait)


def blame_program_for_waits(monkeypatch):
    """Count a thread that waits for the store or a peer as the program's obstacle."""
    collect_reports = CutState.collect_reports

    def collect_without_cause(self, *arguments):
        collect_reports(self, *arguments)
        self.wait_cause = None

    monkeypatch.setattr(CutState, "collect_reports", collect_without_cause)


def lift_pause_for_obstacles(monkeypatch):
    """Let paused ranks run for as long as an obstacle delays the cut."""
    monkeypatch.setattr("tideover.protocol.instance.OBSTACLE_FACTOR", 1e9)
