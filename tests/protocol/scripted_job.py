"""Drives one coordinator with hand-written reports, so that a test lists its events exactly."""

from msgspec.structs import replace

from tideover.protocol import events, instructions
from tideover.protocol.coordinator.coordinator import Coordinator
from tideover.protocol.messages import (
    CaptureSummary,
    CutReport,
    Delegation,
    Directive,
    Hello,
    InstanceReport,
    Measurements,
    NodeDescription,
    NodeState,
    Plan,
    PlanHeader,
    PlanUpdate,
    Position,
    Progress,
    Report,
    Route,
)
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Commit, Leader, Record

GROUP_COUNT = 4
LAUNCH_ID, COMMIT_ID, COMMITTED_STEP = "1-0-1", "1-0-20", 10
GENERATION = (1, 0, 2)
HEADER = PlanHeader((1, 0, 9), GENERATION, "running", LAUNCH_ID, LAUNCH_ID)
HOST_IDS = tuple(f"node-{group}" for group in range(GROUP_COUNT))
ROUTES = tuple(Route(f"1-0-{3 + group}", host, host) for group, host in enumerate(HOST_IDS))
MEASUREMENTS = Measurements(0.1, 0.01, 1.0, free_memory_bytes=10**9)
DIGEST = "digest"
ROUND_SECONDS = 0.1


def create_commit(checkpoint_id=COMMIT_ID, step=COMMITTED_STEP, level="memory"):
    return Commit(
        checkpoint_id=checkpoint_id,
        step=step,
        level=level,
        is_final=False,
        digests=(DIGEST,) * GROUP_COUNT,
        holders=((),) * GROUP_COUNT,
        largest_group_bytes=1000,
    )


def create_summary(checkpoint_id, step):
    return CaptureSummary(checkpoint_id, step, 1000, 0.01)


def create_running_state(group):
    """The partners are groups 0 and 1, and groups 2 and 3."""
    instance = InstanceReport(
        ROUTES[group].instance_id, group, LAUNCH_ID, "running", GENERATION, is_routed=True
    )
    keys = [(COMMIT_ID, held) for held in (group, group ^ 1)]
    return NodeState(HEADER, (instance,), tuple((key, DIGEST) for key in keys))


class ScriptedJob:
    """`node-0` has just become the coordinator of a running job, and nodes send only keepalives.

    Attributes:
        output: Every instruction and history entry so far.
        states: The last state that each connected node has reported.
        directives: The last directive that each node has received.
    """

    def __init__(self, states=None, delegation=None, deadlines=(), stage="steps", **settings):
        defaults = {"checkpoint_interval_seconds": 100.0, "store_interval_seconds": 1000.0}
        parameters = Parameters(group_count=GROUP_COUNT, group_size=1, **defaults | settings)
        leader = delegation.leader if delegation else Leader((2, 0), "node-0", "node-0")
        commit = replace(create_commit(), stage=stage)
        tail = Record(index=5, kind="leader", leader=leader, commits=(commit,))
        self.now, self.output, self.plan = 0.0, [], Plan(HEADER, ROUTES)
        self.states, self.directives, self.progress, self.deadlines = {}, {}, {}, dict(deadlines)
        self.measurements = MEASUREMENTS
        self._connection_ids, self._read_count = {}, 0
        self.coordinator = Coordinator(
            parameters,
            leader,
            delegation.tail if delegation else tail,
            delegation,
            previous_plan=self.plan,
            failed_leader=None,
            are_holders_gone=False,
            output=self.output,
            now=self.now,
        )
        running_states = {host: create_running_state(group) for group, host in enumerate(HOST_IDS)}
        for node_id, state in (states or running_states).items():
            self.join(node_id, state)
        self.run_round()

    def join(self, node_id, state=None):
        self.states[node_id] = state or NodeState()
        self._connection_ids[node_id] = f"{node_id}/{len(self.output)}"
        description = NodeDescription(node_id, node_id, node_id, 0)
        hello = Hello(self.coordinator.leader.ballot, description, self._create_report(node_id))
        self.coordinator.add_member(self._connection_ids[node_id], hello, self.now)

    def send(self, node_id, message):
        self.coordinator.handle(events.Received(self._connection_ids[node_id], message), self.now)

    def report(self, node_id, **changes):
        self.states[node_id] = replace(self.states[node_id], **changes)
        self.send(node_id, self._create_report(node_id))

    def report_instance(self, node_id, **changes):
        """Change the report of the node's last ordered instance."""
        order = self.directives[node_id].instances[-1]
        instances = {item.instance_id: item for item in self.states[node_id].instances}
        new_instance = InstanceReport(order.instance_id, order.group, LAUNCH_ID, "starting")
        instance = replace(instances.get(order.instance_id, new_instance), **changes)
        self.report(node_id, instances=tuple((instances | {order.instance_id: instance}).values()))

    def report_bundle(self, node_id, key):
        self.report(node_id, bundles=(*self.states[node_id].bundles, (key, DIGEST)))

    def report_notice(self, node_id, notice_seconds):
        self.deadlines[node_id] = self.now + notice_seconds
        self.report(node_id, notice_seconds=notice_seconds)

    def report_step(self, node_id, step, **fields):
        self.progress[node_id] = tuple(
            Progress(item.instance_id, step, **fields) for item in self.states[node_id].instances
        )

    def capture_cut(self, step):
        """Have every routed instance answer each phase of the current cut."""
        cut_id, position = self.directives["node-0"].cut.cut_id, Position(step, (step,), False)
        for report in (
            CutReport(cut_id, step),
            CutReport(cut_id, step, has_arrived=True),
            CutReport(cut_id, step, has_arrived=True, position=position),
        ):
            self.report_routed_instances(cut=report)
            self.run_round()
        cut = self.directives["node-0"].cut
        self.report_routed_instances(capture=create_summary(cut.checkpoint_id, step))
        if cut.is_hold:
            self.report_routed_instances(phase="held", position=cut.checkpoint_id)
        for group, route in enumerate(self.plan.routes):
            self.report_bundle(route.node_id, (cut.checkpoint_id, group))
        self.run_round()
        return cut.checkpoint_id

    def capture_switch(self, step):
        """Have every routed instance answer the freeze, and the moving ones save."""
        cut_id, position = self.directives["node-0"].cut.cut_id, Position(step, None, False)
        self.report_routed_instances(cut=CutReport(cut_id, position=position))
        self.run_round()
        cut = self.directives["node-0"].cut
        for group in cut.moving_groups:
            node_id, summary = (
                self.plan.routes[group].node_id,
                create_summary(cut.checkpoint_id, step),
            )
            instances = (
                replace(item, phase="held", position=cut.checkpoint_id, capture=summary)
                if item.group == group
                else item
                for item in self.states[node_id].instances
            )
            self.report(node_id, instances=tuple(instances))
            self.report_bundle(node_id, (cut.checkpoint_id, group))
        self.run_round()
        return cut.checkpoint_id

    def report_routed_instances(self, **changes):
        for node_id in {route.node_id for route in self.plan.routes}:
            instances = (replace(item, **changes) for item in self.states[node_id].instances)
            self.report(node_id, instances=tuple(instances))

    def finish_fetches(self):
        for node_id in self.states:
            for order in self.directives[node_id].fetches:
                self.report_bundle(node_id, order.key)
        self.run_round()

    def reset_connection(self, node_id):
        """Return the node's state. It sends nothing more."""
        self.coordinator.handle(events.Disconnected(self._connection_ids[node_id]), self.now)
        return self.states.pop(node_id)

    def kill(self, node_id):
        """The node's connection closes, and its port refuses any new one."""
        first_index = len(self.output)
        state = self.reset_connection(node_id)
        self.run_round()
        for item in self.output[first_index:]:
            if isinstance(item, instructions.Connect) and item.node_id == node_id:
                self.coordinator.handle(events.Disconnected(item.connection_id, True), self.now)
        return state

    def confirm_append(self):
        record = self.select(instructions.Append)[-1].record
        self.coordinator.handle(events.SlotFilled(record), self.now)
        return record

    def run_round(self):
        self.now += ROUND_SECONDS
        for node_id in self.states:
            self.send(node_id, self._create_report(node_id))
        self.coordinator.poll(self.now)
        for item in self.output[self._read_count :]:
            match item:
                case instructions.Send(message=Directive() as directive):
                    self.directives[item.connection_id.partition("/")[0]] = directive
                case instructions.Send(message=Plan() as plan):
                    self.plan = plan
                case instructions.Send(message=PlanUpdate() as update):
                    self.plan = update.apply_to(self.plan)
        self._read_count = len(self.output)

    def run_rounds(self, seconds):
        for _ in range(round(seconds / ROUND_SECONDS)):
            self.run_round()

    def select(self, item_type):
        return [item for item in self.output if isinstance(item, item_type)]

    def get_delegation(self):
        messages = [item.message for item in self.select(instructions.Send)]
        return next((item for item in messages if isinstance(item, Delegation)), None)

    def list_fetched_keys(self):
        return {order.key for node in self.states for order in self.directives[node].fetches}

    def _create_report(self, node_id):
        deadline = self.deadlines.get(node_id)
        return Report(
            self.states[node_id],
            self.progress.get(node_id, ()),
            self.measurements,
            None if deadline is None else deadline - self.now,
        )
