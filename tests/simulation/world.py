"""A simulated cluster: hosts, a network, a store, a provisioner and a user who resumes the job."""

import math
import random

import msgspec

from tests.simulation.convergence import Convergence
from tests.simulation.faults import FaultInjector
from tests.simulation.host import Host
from tests.simulation.invariants import Invariants, require
from tests.simulation.links import Flows
from tests.simulation.network import Network
from tests.simulation.notices import NoticeBounds
from tests.simulation.scheduler import Scheduler
from tests.simulation.store import Store
from tideover.protocol import history, instructions

RECOVERY_BOUND_SECONDS = 90.0
SMALL_BUNDLE_SHARE = 0.01


class World(Scheduler):
    """Runs one scenario. The same scenario always gives the same history."""

    def __init__(self, scenario, trace=None):
        super().__init__()
        self.scenario = scenario
        self.parameters = scenario.create_parameters()
        self.random = random.Random(scenario.seed)
        self.entries = []
        self.hosts = {}
        self.boot_durations = []
        self.step_count = math.inf if scenario.is_open_ended else scenario.step_count
        # The attempts that an injected defect of the ranks has spoiled.
        self.failed_attempts = set()
        self.small_ids = set()  # The checkpoints that precede the allocation.
        self.highest_step = 0
        self.no_capacity_until = 0.0
        self._trace = trace
        self._booting_count = 0
        self._start_index = 0
        self.network = Network(self)
        self.flows = Flows(self)
        self.store = Store(self)
        self.notice_bounds = NoticeBounds(self)
        self.invariants = Invariants(self)
        self._injector = FaultInjector(self)
        Convergence(self, self._injector)
        self._start_cluster()

    @property
    def are_spares_drained(self):
        return self._injector.are_spares_drained

    def run(self):
        """Run until the job has finished and every agent has exited."""
        run_seconds = (
            3 * self.scenario.step_count * (self.scenario.step_seconds + self.scenario.wire_seconds)
        )
        run_seconds += 3 * sum(dict(self.scenario.long_steps).values())
        records = self.store.records
        while records[-1].kind != "finish" or self.get_live_hosts():
            self.run_next()
            if self.now > self._injector.quiet_time + run_seconds + RECOVERY_BOUND_SECONDS:
                require(False, f"no end long after the last fault; the tail is {records[-1].kind}")
        self.entries.sort(key=lambda entry: entry.time)

    def draw(self, mean):
        spread = self.scenario.time_spread
        return mean * (1 - spread + 2 * spread * self.random.random())

    def get_step_seconds(self, iteration):
        return dict(self.scenario.long_steps).get(iteration, self.scenario.step_seconds)

    def get_size_share(self, checkpoint_id):
        return SMALL_BUNDLE_SHARE if checkpoint_id in self.small_ids else 1.0

    def draw_bool(self):
        return self.random.random() < 0.5

    def trace(self, node_id, item):
        if self._trace:
            self._trace(self.now, node_id, item)

    def record(self, entry):
        self.trace(entry.node_id, entry)
        self.entries.append(entry)
        self._injector.observe(entry)

    def observe_instruction(self, order):
        is_pull = isinstance(order, instructions.Load) and order.source is not None
        self._injector.fire_triggered_faults("Pull" if is_pull else type(order).__name__)

    def record_as_launcher(self, entry):
        self.record(msgspec.structs.replace(entry, time=self.now, node_id="launcher"))

    def get_live_hosts(self):
        return [host for host in self.hosts.values() if host.is_alive]

    def list_awaited_hosts(self):
        """Return the hosts that must exit before the user resumes a stopped job."""
        return self.get_live_hosts()

    def kill(self, host, is_silent):
        if host.is_alive:
            host.terminate(is_silent)
            self.record_as_launcher(history.NodeKilled(host.id))
            self.provision()

    def observe_exit(self, host, outcome):
        if outcome is not None and outcome.state == "failed":
            self.invariants.check_failure(outcome)
            self._injector.quiet_time = max(self._injector.quiet_time, self.now)
        self.provision()

    def provision(self):
        """Request the missing nodes. After a stop, resume once every agent has exited."""
        live_hosts = self.get_live_hosts()
        tail = self.store.records[-1]
        if tail.outcome and tail.index > self._start_index:
            if self.list_awaited_hosts() or self._booting_count:
                return
            self._start_index = tail.index
        usable_count = sum(not host.is_warned for host in live_hosts) + self._booting_count
        for _ in range(self.scenario.group_count + self.scenario.spare_count - usable_count):
            self._booting_count += 1
            delay = max(0.0, self.no_capacity_until - self.now)
            self.boot_durations.append(self.draw(self.scenario.boot_seconds))
            self.call_later(delay + self.boot_durations[-1], self._finish_boot)

    def _start_cluster(self):
        for _ in range(self.scenario.group_count + self.scenario.spare_count):
            self._booting_count += 1
            self.call_later(self.draw(0.1), self._finish_boot)

    def _finish_boot(self):
        self._booting_count -= 1
        if self.store.records[-1].kind != "finish":
            host = Host(self, len(self.hosts), self._start_index)
            self.hosts[host.id] = host
