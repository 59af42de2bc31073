"""Tracks the work that rollbacks have undone, until the ranks have repeated it.

The steps of `job.run` measure it exactly. Collectives leave the work between two of them
unmeasured, and a nondeterministic program may never reach the interrupted step again. Running time
and communication calls then measure it. See journal/bugs/bug-core-101-lost-work.md.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.identifiers import NO_EPOCH, Epoch, parse_epoch
from tideover.protocol.messages import LostWork, NodeState, Progress
from tideover.protocol.records import Commit, CommitStage
from tideover.protocol.status import UnsavedWork
from tideover.protocol.steps import Stage, encode_step, get_stage, get_step

# The multiples of the lost running time for which the ranks run again: at least, and at most while
# their steps or calls still rise towards the interrupted values.
MIN_REPEAT_FACTOR = 2
MAX_REPEAT_FACTOR = 16


def _encode_commit_step(stage: CommitStage, step: int) -> int:
    return encode_step(Stage.COLLECTIVES if stage == "collectives" else Stage.STEPS, step)


def _has_reported_interruption(member: Member) -> bool:
    return any(item.is_routed and item.phase == "held" for item in member.instances.values())


@dataclass(eq=False)
class LostWorkTracker:
    """Every node repeats `state`. A new coordinator starts to time its repetition from 0.

    Attributes:
        interrupted_word: The highest step word at which the job has lost its state. Any step of
            `job.run` exceeds every count of the collectives before it.
        lacks_stored_work: The previous coordinator's ranks are lost, and its status is not read.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    state: LostWork = field(default_factory=LostWork)
    interrupted_word: int = 0
    lacks_stored_work: bool = False
    # The newest commit when the wait for the stored work began, and whether ranks had survived.
    _initial_commit_id: str | None = None
    _has_survivors: bool = False
    _requested_word: int = 0
    # The hosts that may yet report their interrupted step, until one has; and the last lost one.
    _unreported_hosts: set[Member] = field(default_factory=set)
    _lost_host: Member | None = None
    # What the running recovery loses, unless it restores the hold at which the ranks had stopped.
    _held_loss: tuple[str, LostWork] | None = None
    _revoked_ids: set[str] = field(default_factory=set)
    _repeat_seconds: float = 0.0
    _seconds_beyond_word: float = 0.0
    # The counts of the steps and of the calls, each with `_repeat_seconds` at its last change.
    _last_changes: dict[str, tuple[int, float]] = field(default_factory=dict)
    _repeated_at: Epoch | None = None
    _updated_at: float | None = None

    def __post_init__(self) -> None:
        self._revoked_ids = {commit.checkpoint_id for commit in self._log.tail.revoked}

    @property
    def required_step(self) -> int:
        """The step that the job must reach again, or 0."""
        word = self._get_highest_word()
        has_lapsed = word <= self.state.lapsed_word or self._repeated_at is not None
        is_passed = get_stage(word) == Stage.COLLECTIVES and self._map.get_stage()
        return 0 if has_lapsed or is_passed else get_step(word)

    @property
    def is_outstanding(self) -> bool:
        """Whether the newest commit lacks lost work."""
        newest = self._log.tail.newest_commit
        return newest is None or not self.is_included(newest)

    def is_included(self, commit: Commit) -> bool:
        """Return whether `commit` has all the lost work."""
        if commit.is_final:
            return True
        if self.lacks_stored_work:
            return False
        if self._repeated_at is not None and parse_epoch(commit.checkpoint_id) > self._repeated_at:
            return True
        if self.state.unobserved_seconds:
            return False
        return parse_epoch(commit.checkpoint_id) >= self.state.repeated_at and self._is_beyond(
            self._get_commit_word(commit), commit.checkpoint_id, is_declared=commit.stage == "steps"
        )

    def is_repeated(self) -> bool:
        """Return whether a cut that starts now has all the lost work."""
        is_word_exact = not (self.lacks_stored_work or self.state.unobserved_seconds)
        return self._repeated_at is not None or (is_word_exact and self._is_job_beyond())

    def export_work(self, hold_id: str | None, is_running: bool) -> UnsavedWork:
        """Return the state for the store. Its writer adds its period to `unobserved_seconds`."""
        work = UnsavedWork(self.state, self.interrupted_word)
        if is_running:
            risk, period = self._measure_risk(), self._environment.parameters.heartbeat_seconds
            return replace(
                work,
                word=self._map.get_lowest_word(),
                seconds=risk.seconds,
                call_count=risk.call_count,
                hold_id=hold_id,
                unobserved_seconds=0.0 if hold_id else period,
            )
        if self._held_loss is None:
            return work
        hold_id, loss = self._held_loss
        return replace(work, seconds=loss.seconds, call_count=loss.call_count, hold_id=hold_id)

    def await_stored_work(self) -> None:
        """This coordinator cannot continue the ranks, and may have met none of their nodes."""
        newest = self._log.tail.newest_commit
        self.lacks_stored_work = True
        self._initial_commit_id = newest.checkpoint_id if newest else None
        self._has_survivors = any(self._map.list_instances())

    def import_work(self, work: UnsavedWork) -> None:
        """Add what the previous coordinator wrote last."""
        self.lacks_stored_work, own, stored = False, self.state, work.lost_work
        newest = self._log.tail.newest_commit
        self.note_word(max(work.interrupted_word, work.word))
        if stored.epoch > own.epoch:
            self.state = stored
        elif stored.seconds and stored.epoch > own.repeated_at:
            self.add_loss(stored.seconds, stored.call_count, stored.unobserved_seconds)
        is_held = work.hold_id is not None and work.hold_id == self._initial_commit_id
        if not (is_held or (newest and newest.is_final)):
            seconds = work.unobserved_seconds
            self.add_loss(
                work.seconds + seconds, work.call_count, 0.0 if self._has_survivors else seconds
            )

    def note_lost_host(self, member: Member) -> None:
        """Call this before the rollback for a host that is no longer a member."""
        if self._map.header.state == "running":
            self._lost_host = member
        elif member in self._unreported_hosts:
            self._discard_host(member)

    def note_node_state(self, state: NodeState) -> None:
        """Apply a member's report."""
        self.note_word(state.interrupted_word)
        if state.lost_work.epoch > self.state.epoch:
            self.state = state.lost_work

    def note_word(self, word: int) -> None:
        """The job was interrupted at `word`. The code after `job.run` counts as its last step."""
        word = encode_step(min(get_stage(word), Stage.STEPS), get_step(word))
        self.interrupted_word = max(self.interrupted_word, word)

    def note_step(self, step: int, stage: CommitStage, *, is_interrupted: bool) -> None:
        """The job has reached `step`, or 0 if unknown. With `is_interrupted`, before a loss."""
        word = _encode_commit_step(stage, step) if step else 0
        if is_interrupted:
            self.note_word(word)
        else:
            self._requested_word = max(self._requested_word, word)

    def note_rollback(self, hold_id: str | None) -> None:
        """The ranks lose their state. With `hold_id`, all of them had captured that hold."""
        risk, lost_host, self._lost_host = self._measure_risk(), self._lost_host, None
        if hold_id is not None:
            self._held_loss = hold_id, risk
            return
        self.add_loss(risk.seconds, risk.call_count)
        self._unreported_hosts = set(
            filter(None, map(self._map.get_owner, self._environment.groups))
        )
        if lost_host is not None:
            self._discard_host(lost_host)

    def note_resume(self, position: str | None) -> None:
        """The ranks continue from the checkpoint `position`."""
        if self._held_loss is not None:
            (hold_id, loss), self._held_loss = self._held_loss, None
            if hold_id != position:
                self.add_loss(loss.seconds, loss.call_count)
        self._unreported_hosts.clear()
        self._restart_repeat()

    def add_loss(
        self, seconds: float, call_count: int = 0, unobserved_seconds: float = 0.0
    ) -> None:
        """The newest commit lacks `seconds` of running time, and `call_count` calls of a group."""
        state = self.state
        is_longer = seconds > state.seconds or unobserved_seconds > state.unobserved_seconds
        if is_longer or call_count > state.call_count:
            self._set_loss(
                max(seconds, state.seconds), max(call_count, state.call_count), unobserved_seconds
            )
            self._restart_repeat()

    def update_progress(self) -> None:
        """Apply the log and the samples. Call this once in each round."""
        if self.lacks_stored_work:
            return
        self._add_revocations()
        if any(map(_has_reported_interruption, self._unreported_hosts)):
            self._unreported_hosts.clear()
        now, updated_at = self._environment.now, self._updated_at
        self._updated_at, newest = now, self._log.tail.newest_commit
        if not self.state.seconds or self._map.header.state != "running":
            return
        if newest is not None and self.is_included(newest):
            word = self._get_highest_word()
            lapsed_word = word if self._get_commit_word(newest) < word else self.state.lapsed_word
            repeated_at = parse_epoch(newest.checkpoint_id)
            epoch = self._environment.create_epoch()
            self.state = LostWork(epoch, lapsed_word=lapsed_word, repeated_at=repeated_at)
            self._restart_repeat()
        elif self._repeated_at is None:
            timeout = self._environment.parameters.failure_timeout_seconds
            seconds = 0.0 if updated_at is None else min(now - updated_at, timeout)
            if self._count_repeat_time(seconds / 2 if self._map.is_packed else seconds):
                self._repeated_at = self._environment.create_epoch()

    def _count_repeat_time(self, seconds: float) -> bool:
        """Return whether the running time shows that the lost work is repeated."""
        if self.state.unobserved_seconds and self._is_job_beyond():
            samples = self._map.list_samples()
            if all(item and not (item.is_stopped or item.is_awaited) for item in samples):
                self._seconds_beyond_word += seconds
            return self._seconds_beyond_word >= MIN_REPEAT_FACTOR * self.state.unobserved_seconds
        if not (running_samples := self._list_running_samples()):
            return False
        self._repeat_seconds += seconds
        return self._has_repeat_ended(max(sample.call_count for sample in running_samples))

    def _measure_risk(self) -> LostWork:
        """The ranks of a silent host may have run since its last report."""
        hosts = [member for member in self._members.by_node.values() if member.instances]
        hosts += filter(None, [self._lost_host])
        now, max_seconds = self._environment.now, self._environment.parameters.max_loss_seconds
        seconds = max((item.seconds_at_risk + now - item.heard_at for item in hosts), default=0.0)
        call_count = max((member.calls_at_risk for member in hosts), default=0)
        return LostWork(seconds=min(seconds, max_seconds), call_count=call_count)

    def _discard_host(self, member: Member) -> None:
        """Without a host that can report the interrupted step, the last sample is a lower bound."""
        self._unreported_hosts.discard(member)
        if not self._unreported_hosts:
            words = (
                encode_step(item.stage, max(0, item.step)) for item in member.progress.values()
            )
            self.note_word(min(words, default=0))
            seconds = self._environment.now - member.heard_at
            seconds += self._environment.parameters.heartbeat_seconds
            self.add_loss(member.seconds_at_risk + seconds, unobserved_seconds=seconds)

    def _is_job_beyond(self) -> bool:
        stage, newest = self._map.get_stage(), self._log.tail.newest_commit
        word = encode_step(min(stage, Stage.STEPS), self._map.get_job_step())
        word = max(word, self._get_commit_word(newest) if newest else 0)
        return self._is_beyond(word, None, is_declared=stage == Stage.STEPS)

    def _get_highest_word(self) -> int:
        return max(self.interrupted_word, self._requested_word)

    def _get_commit_word(self, commit: Commit) -> int:
        """A commit between `tideover.init` and `job.run` has the stage of the collectives."""
        setup_word = encode_step(Stage.SETUP, commit.step)
        if commit.stage == "collectives" and setup_word in (
            self.interrupted_word,
            self._map.get_lowest_word(),
        ):
            return setup_word
        return _encode_commit_step(commit.stage, commit.step)

    def _is_beyond(self, word: int, checkpoint_id: str | None, *, is_declared: bool) -> bool:
        highest_word, held_loss = self._get_highest_word(), self._held_loss
        has_lost_hold = held_loss is not None and held_loss[0] != checkpoint_id
        if (self.state.seconds or has_lost_hold) and not is_declared:
            return word > self.interrupted_word and word >= highest_word
        return word >= highest_word or highest_word <= self.state.lapsed_word

    def _add_revocations(self) -> None:
        """The log has no running time, but the time between two records bounds it."""
        tail = self._log.tail
        for commit in tail.revoked:
            if commit.checkpoint_id not in self._revoked_ids:
                self._revoked_ids.add(commit.checkpoint_id)
                fallback = tail.newest_commit
                seconds = commit.observed_seconds - (fallback.observed_seconds if fallback else 0.0)
                held_seconds = self._held_loss[1].seconds if self._held_loss else 0.0
                self.note_step(commit.step, commit.stage, is_interrupted=True)
                self._set_loss(self.state.seconds + held_seconds + seconds, self.state.call_count)
                self._restart_repeat()

    def _set_loss(self, seconds: float, call_count: int, unobserved_seconds: float = 0.0) -> None:
        epoch, state = self._environment.create_epoch(), self.state
        unobserved_seconds = max(unobserved_seconds, state.unobserved_seconds)
        self.state = LostWork(
            epoch, seconds, call_count, state.lapsed_word, NO_EPOCH, unobserved_seconds
        )

    def _restart_repeat(self) -> None:
        self._repeat_seconds, self._last_changes, self._repeated_at = 0.0, {}, None
        self._seconds_beyond_word = 0.0

    def _list_running_samples(self) -> list[Progress]:
        """Return the samples if the ranks run, and no step of `job.run` remains to be reached."""
        samples, stage = list(filter(None, self._map.list_samples())), self._map.get_stage()
        is_measured = max(stage, get_stage(self._get_highest_word())) == Stage.STEPS
        if is_measured or len(samples) < len(self._map.plan.routes) or self._map.is_blocked():
            return []
        is_stopped = any(item.is_stopped or item.is_awaited for item in samples)
        is_waiting = all(item.is_at_limit for item in samples)
        return [] if is_stopped or is_waiting else samples

    def _has_repeat_ended(self, call_count: int) -> bool:
        state, step = self.state, self._map.get_job_step()
        missing_step_count = max(0, self.required_step - step)
        # The calls include the collectives, which the program may no longer make.
        collective_call_count = missing_step_count * self._environment.parameters.group_size
        factor = MIN_REPEAT_FACTOR
        for name, count, is_behind in (
            ("steps", step, missing_step_count > 0),
            ("calls", call_count, call_count + collective_call_count < state.call_count),
        ):
            if name not in self._last_changes or self._last_changes[name][0] != count:
                self._last_changes[name] = count, self._repeat_seconds
            if is_behind and self._repeat_seconds - self._last_changes[name][1] < state.seconds:
                factor = MAX_REPEAT_FACTOR
        return self._repeat_seconds >= factor * state.seconds
