"""The ranks of one instance, as a hash chain over the states of all groups.

In every step each group sends its state to every other group, or in a large job to six, so a piece
of another step, group or generation changes all later states. One more exchange follows `job.run`.
"""

from tests.simulation.invariants import require
from tests.simulation.shadows import Shadow
from tests.simulation.workload import (
    Bundle,
    compute_expected_states,
    compute_next_state,
    list_stencil_groups,
)
from tideover.protocol import events, history
from tideover.protocol.messages import CaptureSummary, Failure, LinkFailure, Progress

GROUP_BYTES = 1_000_000


class Instance:
    """`phase` is one of setup, held, boundary, exchange, compute, load, end and exited.

    `attempt` is the last generation that the instance has run in, or its id before the first.
    """

    def __init__(self, host, order):
        self._host = host
        self._world = world = host.world
        self._group_count = world.parameters.group_count
        self.id = order.instance_id
        self.group = order.group
        self.stencil_groups = list_stencil_groups(self._group_count, order.group)
        self.launch_id = order.launch_id
        self.generation = order.generation
        self.attempt = order.generation or self.id
        self.position = None
        self.phase = "setup"
        self.step = 0
        self.state = order.group
        self.is_alive = True
        self.has_returned = self.is_waiting_for_store = False
        self.is_hung = host.is_fork_server_stuck
        self.next_send_defect = None
        self.misses_next_capture = False
        self.shadow = self.stream = self.diverged_id = None
        self._held_capture_id = None
        self._peers = {}
        self._inbox = {}
        self._balances = {}
        self._limit = None
        self._capture = self._missed_step = None
        self._is_held_by_cut = False
        self._has_reported_end = False
        self._interruption_count = 0
        self._start_time = world.now
        begin = self._replay if order.generation is None else self._begin_exchange
        self._call_later(world.draw(world.scenario.setup_seconds), begin)

    def set_limit(self, checkpoint_id):
        margin = 0 if self.phase == "held" else self._world.random.randint(1, 2)
        self._limit = self.step + margin
        self._report(events.LimitSet(self.id, checkpoint_id, self._limit))

    def capture(self, order):
        is_stepping = self.phase in ("exchange", "compute") and not self.has_returned
        cut_step = order.step
        if self.phase != "held":
            cut_step += -order.step % self._world.scenario.boundary_stride
        require(
            self.phase == "exited" or self.step + is_stepping <= cut_step,
            f"{self.id} has passed step {order.step} of the cut {order.checkpoint_id}",
        )
        self._capture, self._limit = order, None
        can_pass = self.phase != "held" and order.step < self._world.step_count
        if self.misses_next_capture and can_pass:
            self.misses_next_capture, self._capture, self._missed_step = False, None, order.step
        if self.phase in ("boundary", "end", "exited", "held"):
            self._reach_boundary()

    def cancel_cut(self):
        self._capture = self._limit = self._missed_step = None
        if self._is_held_by_cut:
            self._is_held_by_cut, self._held_capture_id = False, None
            self.phase = "boundary"
        if self.phase == "boundary":
            self._reach_boundary()

    def load(self, checkpoint_id):
        require(self.step > 0 or self.phase == "held", f"{self.id} must load during its set-up")
        require(not self.has_returned, f"{self.id} must load after job.run returned")
        key = (checkpoint_id, self.group)
        require(key in self._host.cache, f"{self.id} must load {key}, which is not cached")
        self._interruption_count += 1
        self._detach()
        self._end_stream("broken")
        self.phase, self.position, self._held_capture_id = "load", None, None
        self._capture = self._limit = None
        self._is_held_by_cut = self._has_reported_end = False
        self._call_later(
            self._world.draw(self._world.scenario.capture_seconds),
            self._finish_load,
            self._host.cache[key],
            key in self._host.corrupt_keys,
        )

    def resume(self, generation):
        require(self.phase == "held", f"{self.id} must resume in the phase {self.phase}")
        self._world.invariants.check_resume(self, generation)
        self.generation, self.phase, self._is_held_by_cut = generation, "boundary", False
        self.attempt, self._held_capture_id = generation, None
        self._reach_boundary()

    def start_shadow(self, order):
        require(self.phase == "held", f"{self.id} must shadow in the phase {self.phase}")
        self.shadow = Shadow(self._host, self, order)

    def stop_shadow(self):
        if self.shadow:
            self.shadow.cancel()
        self.shadow = None

    def start_wave(self, stream):
        self._end_stream("broken")
        self.stream = stream
        if self.phase in ("boundary", "held", "end"):
            self._capture_wave()

    def return_from_run(self):
        require(self.phase == "end", f"{self.id} must return in the phase {self.phase}")
        self._world.invariants.check_return()
        self.has_returned = True
        self._begin_exchange()

    def fail(self, kind):
        """The agent keeps the ranks' connections open."""
        self._host.deliver(events.InstanceFailed(self.id, Failure(kind, f"injected {kind}")))
        self.is_alive = False
        self.stop_shadow()

    def stop(self, is_silent=False):
        if not is_silent:
            self._detach()
            self._end_stream("broken")
        self.stop_shadow()
        self.is_alive = False

    def apply_plan(self, plan):
        if self.generation != plan.header.generation:
            self._detach()
        for peer in list(self._peers):
            route = plan.routes[peer.group]
            if route is None or route.instance_id != peer.id:
                self._close_connection(peer)

    def get_progress(self):
        first_rank = self.group * self._world.parameters.group_size
        is_busy = self.is_hung or self.phase in ("setup", "compute", "load")
        is_busy &= not self.is_waiting_for_store
        return Progress(
            self.id,
            self.step,
            busy_ranks=(first_rank,) if is_busy else (),
            blocked_calls=("allreduce",) if self.phase == "exchange" else (),
            in_flight_balance=self._balances.get(self.generation, 0),
            has_missed_cut=self._missed_step is not None
            and self.step + (self.phase == "exchange") > self._missed_step,
            is_computing=is_busy and not self.is_hung,
        )

    def _call_later(self, delay, callback, *arguments):
        self._host.call_later(delay, self._call, self._interruption_count, callback, arguments)

    def _call(self, interruption_count, callback, arguments):
        if self.is_alive and not self.is_hung and interruption_count == self._interruption_count:
            callback(*arguments)

    def _detach(self):
        self.generation = None
        for peer in list(self._peers):
            self._close_connection(peer)

    def _close_connection(self, peer):
        generation = self._peers.pop(peer)
        if self._world.network.can_send(self._host.id, peer._host.id):
            peer._report_link_failure(self._host.id, generation, self.id)

    def _end_stream(self, kind):
        if self.stream:
            self.stream.send(kind)
        self.stream = None

    def _capture_wave(self):
        """Ranks whose steps cannot be replayed give their state only at a hold."""
        if self.stream is None or self.stream.is_captured:
            return
        if self._world.scenario.write_probability == 1 and self._held_capture_id is None:
            self._end_stream("end")
            return
        self.stream.is_captured = True
        self._forward("piece", self.step, self.state)
        if self._held_capture_id:
            self._forward("digest", self._held_capture_id, self.state)

    def _forward(self, kind, *payload):
        if self.stream and self.stream.is_captured:
            self.stream.send(kind, *payload)

    def _report(self, event):
        self._call_later(0.0, self._host.deliver, event)

    def _report_link_failure(self, node_id, generation, instance_id):
        event = events.LinkFailed(LinkFailure(node_id, generation, instance_id, self.id))
        self._call_later(self._world.network.draw_delay(), self._host.deliver, event)

    def _replay(self):
        key = (self.launch_id, self.group)
        if key not in self._host.cache or key in self._host.corrupt_keys:
            self._host.report_corruption(key)
            self.fail("mismatch")
        elif self._world.pending_mismatch_count:
            self._world.pending_mismatch_count -= 1
            self.fail("mismatch")
        else:
            self.step, self.state = 1, compute_expected_states(self._group_count, 1)[self.group]
            self._finish_setup()

    def _finish_setup(self):
        self.phase, self.position = "held", self.launch_id
        seconds, scenario = self._world.now - self._start_time, self._world.scenario
        step_count = None if scenario.is_open_ended else scenario.step_count
        self._host.deliver(events.SetupDone(self.id, 1, step_count, seconds))

    def _wait_for_store(self, callback, *arguments):
        """Return whether `callback` must be repeated, because output files need the store."""
        is_reachable = self._world.store.is_reachable(self._host)
        self.is_waiting_for_store = self._world.scenario.has_output_files and not is_reachable
        if self.is_waiting_for_store:
            self._call_later(0.4, callback, *arguments)
        return self.is_waiting_for_store

    def _finish_load(self, bundle, is_corrupt):
        if self._wait_for_store(self._finish_load, bundle, is_corrupt):
            return
        self.phase = "held"
        if bundle.checkpoint_id in self._world.invariants.unusable_ids:
            self._host.deliver(events.LoadFailed(self.id, "output", "injected corruption"))
            return
        if is_corrupt:
            self._host.deliver(events.LoadFailed(self.id, "bundle", "injected corruption"))
            return
        if bundle.checkpoint_id == self.diverged_id and bundle.state != self.state:
            self.fail("divergence")
            return
        interrupted_step, self.diverged_id = self.step, None
        self.position, self.step, self.state = bundle.checkpoint_id, bundle.step, bundle.state
        self._host.deliver(events.LoadDone(self.id, bundle.step, interrupted_step))

    def _reach_boundary(self):
        self._capture_wave()
        is_at_end = self.step == self._world.step_count
        stride = self._world.scenario.boundary_stride
        if self.step > 1 and self.step % stride and not is_at_end:
            self._begin_exchange()
        elif self._capture and (0 <= self.step - self._capture.step < stride or is_at_end):
            self._take_capture(is_at_end)
        elif self.phase in ("held", "exited"):
            return
        elif is_at_end:
            self.phase = "end"
            if not self._has_reported_end:
                self._has_reported_end = True
                self._report(events.EndReached(self.id, self.step))
        elif self._limit is None or self.step < self._limit:
            self._begin_exchange()

    def _take_capture(self, is_at_end):
        order, self._capture = self._capture, None
        self._world.invariants.cut_steps[self.group].add(self.step)
        seconds = self._world.scenario.capture_seconds
        bundle = Bundle(order.checkpoint_id, self.group, self.step, self.state)
        summary = CaptureSummary(order.checkpoint_id, self.step, is_at_end, 0, GROUP_BYTES, seconds)
        if order.is_hold and self.phase != "exited":
            self._is_held_by_cut = self._is_held_by_cut or self.phase != "held"
            self.phase, self.position = "held", order.checkpoint_id
            self._held_capture_id = order.checkpoint_id
            self._forward("digest", order.checkpoint_id, self.state)
        self._call_later(seconds, self._host.finish_capture, self, summary, bundle)
        self._reach_boundary()

    def _begin_exchange(self):
        self.phase = "exchange"
        tag = (self.generation, self.step)
        self._inbox.setdefault(tag, {})[self.group] = self.state
        deadline = self._world.now + self._world.parameters.failure_timeout_seconds
        for group in self.stencil_groups:
            if group != self.group:
                defect, self.next_send_defect = self.next_send_defect, None
                if defect is not None:
                    self._world.failed_attempts.add(self.attempt)
                self._count_message(self.generation, defect != "omitted")
                route = self._host.routes[group]
                if route is not None and defect is None:
                    self._send(group, route, tag, self.state, deadline)
        self._finish_exchange()

    def _count_message(self, generation, count):
        self._balances[generation] = self._balances.get(generation, 0) + count

    def _send(self, group, route, tag, state, deadline):
        """A message on a broken connection is lost. A new connection is tried until it opens."""
        world, generation = self._world, tag[0]
        if self.generation != generation or self._host.routes[group] != route:
            return
        host = world.hosts[route.node_id]
        peer = host.instances.get(route.instance_id)
        is_reachable = not host.is_silent and world.network.can_exchange(self._host.id, host.id)
        if is_reachable and peer is not None and peer._accepts(self, generation):
            self._peers[peer] = peer._peers[self] = generation
            peer._count_message(generation, -1)
            peer._inbox.setdefault(tag, {})[self.group] = state
            host.run(peer._finish_exchange)
            return
        if world.now >= deadline or (is_reachable and not host.is_alive):
            self._report_link_failure(host.id, generation, route.instance_id)
            if peer in self._peers:
                return
            deadline = world.now + world.parameters.failure_timeout_seconds
        self._call_later(
            world.draw(0.1 if is_reachable else 0.5), self._send, group, route, tag, state, deadline
        )

    def _accepts(self, sender, generation):
        route = self._host.routes[sender.group]
        return self.generation == generation and route and route.instance_id == sender.id

    def _finish_exchange(self):
        tag = (self.generation, self.step)
        if self.phase == "exchange" and len(self._inbox.get(tag, ())) == len(self.stencil_groups):
            states = self._inbox.pop(tag)
            self.phase = "compute"
            seconds = self._world.draw(self._world.scenario.step_seconds)
            self._world.invariants.check_risk(self, seconds)
            self._call_later(seconds, self._finish_step, tuple(map(states.get, sorted(states))))

    def _finish_step(self, states):
        self._world.invariants.check_states(self, states)
        if self.has_returned:
            if self._wait_for_store(self._finish_step, states):
                return
            self.phase = "exited"
            self._host.deliver(events.InstanceExited(self.id))
            return
        self.step, self.state = self.step + 1, compute_next_state(self.group, states)
        if self.stream and self.stream.is_captured:
            if self._world.random.random() < self._world.scenario.write_probability:
                self._end_stream("end")
            self._forward("step", states)
        if self.group == 0:
            seconds = self._world.scenario.step_seconds
            self._host.record(history.StepReached(self.id, 0, self.step, seconds))
        if self.step == 1:
            self._finish_setup()
            self._host.add_bundle_later(Bundle(self.launch_id, self.group, 0, 0))
        else:
            self.phase, self.position = "boundary", None
            self._reach_boundary()
