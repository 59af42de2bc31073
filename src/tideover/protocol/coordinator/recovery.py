"""Brings the plan to `running`: at the first launch, under a new coordinator and after a loss.

Any loss starts the current state over. All groups hold at the newest commit before any resumes.
"""

from collections import Counter
from dataclasses import dataclass, field
from typing import Literal

from tideover.protocol import history
from tideover.protocol.coordinator.checkpoint import Checkpoints
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.coordinator.hosts import Hosts
from tideover.protocol.coordinator.log import Log
from tideover.protocol.coordinator.lost_work import LostWorkTracker
from tideover.protocol.coordinator.membership import Member, Members
from tideover.protocol.coordinator.plan import RankMap
from tideover.protocol.coordinator.restore_point import RestorePoint
from tideover.protocol.coordinator.takeovers import Takeovers
from tideover.protocol.coordinator.termination import Termination
from tideover.protocol.identifiers import parse_epoch
from tideover.protocol.messages import PlanHeader, Route
from tideover.protocol.records import Outcome
from tideover.protocol.status import UnsavedWork
from tideover.protocol.steps import encode_step


@dataclass(eq=False)
class Recovery:
    """Assigns the groups that have no instance, and chooses what they load.

    Attributes:
        waiting_since: Since when a group has had no node.
    """

    _environment: Environment
    _members: Members
    _log: Log
    _map: RankMap
    _hosts: Hosts
    _checkpoints: Checkpoints
    _takeovers: Takeovers
    _restore_point: RestorePoint
    _termination: Termination
    lost_work: LostWorkTracker
    waiting_since: float | None = None
    _have_ranks_ended: bool = False
    _has_adopted: bool = False
    _is_delegated: bool = False
    _kind: Literal["start", "rollback", "relaunch"] = "start"
    _paused_at_id: str | None = None
    _departed_ids: dict[int, str] = field(default_factory=dict)
    _announced_targets: tuple[str, ...] | None = None

    @property
    def is_first_start(self) -> bool:
        """Whether no rank has run under this coordinator or was adopted by it."""
        return self._kind == "start"

    @property
    def is_finishing(self) -> bool:
        """Whether the exit of all ranks is committed, so that only the output remains."""
        newest = self._log.tail.newest_commit
        return self._map.header.state == "running" and newest is not None and newest.is_final

    def list_uploader_ids(self) -> list[str]:
        """Return the cut-off nodes whose uploads the recovery waits for."""
        return sorted(set(self._restore_point.uploader_ids.values()))

    def export_pause(self) -> tuple[str | None, dict[int, str]]:
        """Return the fields of a `Delegation` that describe the running recovery."""
        return self._paused_at_id, dict(self._departed_ids) if self._paused_at_id else {}

    def adopt_pause(self, paused_at_id: str | None, departed_ids: dict[int, str]) -> None:
        """Continue the recovery of the coordinator that delegated its role."""
        self._paused_at_id, self._departed_ids = paused_at_id, dict(departed_ids)
        self._is_delegated = True

    def export_unsaved_work(self) -> UnsavedWork | None:
        """Return what the loss of all nodes would undo, or None if that is not known yet."""
        stored = self._restore_point.unsaved_work
        if not self._has_adopted or self.lost_work.lacks_stored_work:
            return stored
        hold = self._checkpoints.get_captured_hold()
        is_running = self._map.header.state == "running" and not self._have_ranks_ended
        return self.lost_work.export_work(hold.checkpoint_id if hold else None, is_running)

    def adopt_plan(self) -> None:
        """Continue the running plan if all of its owners report it. Otherwise roll back."""
        self._has_adopted = True
        self._adopt_routes()
        if self._map.header.state != "running" and not self._is_delegated:
            self.lost_work.await_stored_work()
            self._import_unsaved_work()

    def _import_unsaved_work(self) -> None:
        if self.lost_work.lacks_stored_work and (work := self._restore_point.unsaved_work):
            self.lost_work.import_work(work)

    def _adopt_routes(self) -> None:
        members = list(self._members.by_node.values())
        hosts = [member for member in members if member.state.instances]
        if not hosts:
            self._clear_plan()
            return
        header = max((member.state.plan for member in hosts), key=lambda item: item.epoch)
        routes: dict[int, Route | None] = {}
        current_groups = set()
        for member in hosts:
            for instance in member.state.instances:
                is_current = member.state.plan == header and instance.is_routed
                if instance.launch_id == header.launch_id and instance.group not in current_groups:
                    if is_current or (instance.is_routed and instance.phase != "failed"):
                        routes[instance.group] = Route(
                            instance.instance_id, member.node_id, member.node.address
                        )
                    if is_current:
                        current_groups.add(instance.group)
        self._map.adopt_plan(header, routes)
        self._kind, self.waiting_since = "rollback", None
        if not self._can_continue(header, len(current_groups)):
            # Groups that have moved during a delegated hold report no capture of it.
            hold = self._checkpoints.get_captured_hold()
            paused_at_id = hold.checkpoint_id if hold else self._paused_at_id
            self.roll_back("the coordinator changed and not every group reports the same plan")
            self._paused_at_id = paused_at_id or self._find_common_hold()
            if header.state == "restoring":
                self.lost_work.note_rollback(self._paused_at_id)
            if self._paused_at_id is None:
                self._log.count_sudden_loss()

    def roll_back(self, reason: str, lost_groups: tuple[int, ...] = ()) -> None:
        """Roll back, and replace the instances of `lost_groups`."""
        state = self._map.header.state
        if state == "launching":
            self.relaunch(reason)
            return
        self._paused_at_id = None
        if state == "running":
            self._environment.output.append(history.RecoveryStarted(reason=reason))
            self._kind, self._announced_targets = "rollback", None
            self._departed_ids.clear()
        self._note_interrupted_step()
        self._checkpoints.release_ranks()
        self._map.apply_change("roll_back", dict.fromkeys(lost_groups))

    def remove_node(self, member: Member, reason: str) -> None:
        """Replace the instances of a node that is lost or quarantined."""
        self._restore_point.note_removal(member)
        groups = self._map.list_groups(member)
        if not groups:
            return
        hold = self._checkpoints.get_captured_hold()
        # Ranks that have exited get no hold, and repeat no work after a load of the final commit.
        subject = self._log.tail.newest_commit if self.is_finishing else hold
        paused_at_id = subject.checkpoint_id if subject else self._paused_at_id
        self.lost_work.note_lost_host(member)
        self.roll_back(f"{member.node_id} is lost: {reason}", groups)
        if member.is_safe or member.is_quarantined:
            self._log.count_sudden_loss()
        elif self._map.header.state == "restoring":
            self._paused_at_id = paused_at_id
            for group in groups:
                self._departed_ids.setdefault(group, member.node_id)

    def relaunch(self, reason: str) -> None:
        """Give every group a new instance. They start the program unless there is a commit."""
        self._environment.output.append(history.RecoveryStarted(reason=f"{reason}; relaunching"))
        self.remove_ranks()

    def remove_ranks(self) -> None:
        """Remove every instance. If ranks are needed again, that is a relaunch."""
        self._kind, self._paused_at_id, self._announced_targets = "relaunch", None, None
        self._note_interrupted_step()
        self._clear_plan()

    def end_ranks(self) -> None:
        """The outcome is decided. The steps so far count as undone until a commit has them."""
        self._import_unsaved_work()
        if not self._have_ranks_ended:
            self._have_ranks_ended = self._termination.outcome != Outcome("finished")
            self._note_interrupted_step()
        if hold := self._checkpoints.get_captured_hold():
            self.lost_work.note_word(encode_step(self._map.get_stage(), hold.summaries[0].step))
        self._checkpoints.release_ranks()
        self._takeovers.cancel_all()

    def restore_groups(self) -> None:
        """Take every step towards `running` that the reports allow."""
        self._import_unsaved_work()
        self._end_refused_sources()
        # Ranks that resumed on a node that is about to go would have to stop again at once.
        if self._map.header.state == "restoring":
            for owner in self._takeovers.list_urgent_owners():
                self.remove_node(owner, "its notice is about to end")
        if self._map.header.state == "running":
            return
        is_settled = self._checkpoints.attempt is None and self._restore_point.is_settled(
            is_awaited=self._can_run_after_revocation()
        )
        commit = self._log.tail.newest_commit
        if is_settled and commit is None and self._environment.parameters.has_origin:
            message = (
                "no checkpoint since the one from --restart-from has a valid copy left, and a "
                "start from step 0 would give other results; add --fresh to import it again"
            )
            self._termination.end_job(Outcome("failed", message))
            return
        if self._map.header.state == "restoring":
            if is_settled and commit is None:
                self.relaunch("no checkpoint is committed")
            else:
                self._prefer_contingency()
                self._assign_missing_groups()
        if self._map.header.state == "waiting":
            self._launch()
        header = self._map.header
        if header.state == "launching" and is_settled and self._are_all_held(header.launch_id):
            if commit is None:
                self._finish(header.launch_id, step=0)
                return
            self._map.apply_change("roll_back")
        if self._map.header.state == "restoring" and is_settled and commit is not None:
            if self._map.header.position != commit.checkpoint_id:
                self._map.apply_change("assign", position=commit.checkpoint_id)
            self._announce_restore(commit.checkpoint_id)
            if self._are_all_held(commit.checkpoint_id):
                self._finish(commit.checkpoint_id, commit.step)

    def _end_refused_sources(self) -> None:
        """Release the addresses that standbys need. After the hold's commit that costs no step."""
        groups, hold = self._takeovers.list_refused_groups(), self._checkpoints.hold
        newest = self._log.tail.newest_commit
        if groups and hold and newest and newest.checkpoint_id == hold.checkpoint_id:
            routes = self._map.plan.routes
            self.roll_back("a replacement needs an address that its source holds", tuple(groups))
            self._paused_at_id = hold.checkpoint_id
            self._departed_ids = {
                group: route.node_id for group in groups if (route := routes[group])
            }

    def _clear_plan(self) -> None:
        self._checkpoints.release_ranks()
        self._takeovers.cancel_all()
        self._hosts.remember_hosts()
        self._map.apply_change("clear")

    def _note_interrupted_step(self) -> None:
        """Ranks that end without a load never report the step that they had reached."""
        self.lost_work.note_word(self._map.get_lowest_word())
        if self._map.header.state == "running":
            hold = self._checkpoints.get_captured_hold()
            self.lost_work.note_rollback(hold.checkpoint_id if hold else self._find_common_hold())

    def _can_run_after_revocation(self) -> bool:
        """Every group must have a node. A start from step 0 packs no group onto a second one."""
        routes, tail = self._map.plan.routes, self._log.tail
        has_fallback = len(tail.commits) > 1 or tail.flush is not None
        has_all_nodes = len(self._members.list_safe()) >= len(routes)
        return all(routes) and (has_fallback or has_all_nodes)

    def _can_continue(self, header: PlanHeader, current_group_count: int) -> bool:
        """An instance that has yet to enter the generation must still be at its position.

        Nodes that were cut off may report a plan that others have replaced, and committed under.
        """
        newest = self._log.tail.newest_commit
        return (
            header.state == "running"
            and (newest is None or newest.plan_epoch <= header.epoch)
            and current_group_count == self._environment.parameters.group_count
            and all(
                instance is not None
                and (
                    instance.generation == header.generation or instance.position == header.position
                )
                for instance in self._map.list_instances()
            )
        )

    def _find_common_hold(self) -> str | None:
        """Return the cut at which all remaining ranks are held, so that none repeats a step."""
        positions = {
            instance.position if instance.capture else None
            for instance in self._map.list_instances()
            if instance is not None
        }
        return positions.pop() if len(positions) == 1 else None

    def _launch(self) -> None:
        hosts = self._choose_hosts(self._environment.parameters.group_count, Counter())
        if len(hosts) == self._environment.parameters.group_count:
            # A group stays on the node that has its bundle, or is downloading it.
            kept = self._hosts.find_former_hosts()
            others = (Counter(hosts) - Counter(kept.values())).elements()
            hosts = [kept.get(group) or next(others) for group in self._environment.groups]
            self._map.apply_change("launch", dict(enumerate(map(self._hosts.create_route, hosts))))

    def _prefer_contingency(self) -> None:
        """The spare that has prepared for the last coordinator's loss may connect after another."""
        environment, instances = self._environment, self._map.list_instances()
        if environment.now - environment.started_at > environment.parameters.reconnection_seconds:
            return
        routes: dict[int, Route | None] = {
            group: route
            for group, route in self._hosts.find_reusable_routes().items()
            if (current := self._map.plan.routes[group])
            and parse_epoch(current.instance_id)[:2] == environment.leader.ballot
            and ((instance := instances[group]) is None or instance.position == instance.launch_id)
        }
        if routes:
            self._map.apply_change("assign", routes, self._map.header.position)

    def _assign_missing_groups(self) -> None:
        missing = [group for group, route in enumerate(self._map.plan.routes) if route is None]
        if not missing:
            return
        takeovers, reusable = self._takeovers, self._hosts.find_reusable_routes()
        routes: dict[int, Route | None] = {}
        for group in missing:
            if route := takeovers.release_standby(group) or reusable.get(group):
                routes[group] = route
        if routes:
            self._map.apply_change("assign", routes, self._map.header.position)
        missing = [group for group in missing if group not in routes]
        # A stalled job needs a node more urgently than a running group needs its standby.
        while takeovers.by_group and len(self._hosts.list_spares()) < len(missing):
            takeovers.release_standby(next(reversed(takeovers.by_group)))
        hosts = self._choose_hosts(len(missing), self._hosts.count_groups())
        if hosts:
            routes = dict(zip(missing, map(self._hosts.create_route, hosts), strict=False))
            self._map.apply_change("assign", routes, self._map.header.position)

    def _choose_hosts(self, group_count: int, counts: Counter[str]) -> list[Member]:
        """Return idle nodes; after the pack delay, busy ones too if that completes the job."""
        safe = [member for member in self._members.list_safe() if not member.is_suspected]
        safe.sort(key=lambda member: member.is_slow)
        hosts = [member for member in safe if not counts[member.node_id]][:group_count]
        delay, since = self._environment.parameters.pack_delay_seconds, self.waiting_since
        if delay is not None and since is not None and self._environment.now - since >= delay:
            second_hosts = self._hosts.list_packing_hosts(
                counts + Counter(member.node_id for member in hosts)
            )
            if len(hosts) + len(second_hosts) >= group_count:
                hosts = (hosts + second_hosts)[:group_count]
        if len(hosts) == group_count:
            self.waiting_since = None
        elif since is None:
            self.waiting_since = self._environment.now
        return hosts

    def _announce_restore(self, checkpoint_id: str) -> None:
        members = self._members
        sources, targets = [], []
        for group, route in enumerate(self._map.plan.routes):
            if route is None:
                return
            holder_ids = [
                item.node_id for item in members.list_holders((checkpoint_id, group), None)
            ]
            if route.node_id not in holder_ids:
                sources += holder_ids
                targets.append(route.node_id)
        if self._announced_targets is None or not set(targets) <= set(self._announced_targets):
            self._announced_targets = tuple(targets)
            self._environment.output.append(
                history.PhaseStarted(
                    phase="restore", source_ids=tuple(sources), target_ids=tuple(targets)
                )
            )

    def _are_all_held(self, position: str | None) -> bool:
        return all(
            instance is not None and instance.phase == "held" and instance.position == position
            for instance in self._map.list_instances()
        )

    def _finish(self, position: str | None, step: int) -> None:
        output, is_pause = self._environment.output, position == self._paused_at_id
        for group, source_id in self._departed_ids.items() if is_pause else ():
            if route := self._map.plan.routes[group]:
                output.append(
                    history.TakeoverFinished(
                        group=group,
                        source_id=source_id,
                        target_id=route.node_id,
                        step=step,
                        method="pause",
                    )
                )
        output.append(history.RecoveryFinished(kind="pause" if is_pause else self._kind, step=step))
        self._kind, self._paused_at_id, self.waiting_since = "rollback", None, None
        self._checkpoints.restart_interval(self._environment.now)
        self.lost_work.note_resume(position)
        self._map.apply_change("resume", position=position)
