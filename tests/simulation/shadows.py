"""A live takeover: the stream from a primary, and the shadow that replays it.

A shadow replays whatever the stream holds. So it moves on past a hold that was released, and its
last synchronisation is then stale.
"""

from collections import deque

from tests.simulation.workload import compute_next_state
from tideover.protocol import events, history
from tideover.protocol.messages import DigestMismatch

MAX_WAVE_COUNT = 2
MIN_REPLAYED_STEPS = 2
CATCH_UP_FACTOR = 1.5


class Stream:
    """The frames of one wave, in order. A stalled stream neither delivers nor breaks."""

    def __init__(self, world, shadow, source_host):
        self.is_captured = self.is_stalled = False
        self.is_open = True
        self.frames = deque()
        self._world = world
        self._shadow = shadow
        self._source_host = source_host
        self._is_transmitting = False

    def send(self, kind, *payload):
        if self.is_open:
            self.is_open = kind not in ("end", "broken")
            self.frames.append((kind, payload))
            self._transmit()

    def _transmit(self):
        if self.frames and not self._is_transmitting:
            self._is_transmitting = True
            scenario, host = self._world.scenario, self._shadow.host
            if scenario.is_link_shared and self.frames[0][0] == "piece":
                self._world.flows.start_flow(
                    (self._source_host.outbound, host.inbound),
                    lambda: host.is_alive and self._shadow.stream is self,
                    lambda: host.run(self._arrive),
                )
                return
            seconds = {
                "piece": scenario.transfer_seconds,
                "step": scenario.step_seconds * scenario.replay_time_factor,
                "digest": scenario.capture_seconds,
            }.get(self.frames[0][0], 0.0)
            delay = self._world.draw(seconds) + self._world.network.draw_delay()
            host.call_later(delay, self._arrive)

    def _arrive(self):
        if self.is_stalled or self._source_host.is_silent:
            return
        if not self._world.network.can_send(self._source_host.id, self._shadow.host.id):
            self._world.network.call_after_heal(self._transmit_again)
            return
        kind, payload = self.frames.popleft()
        self._shadow.receive(self, kind, payload)
        self._transmit_again()

    def _transmit_again(self):
        self._is_transmitting = False
        self._transmit()


class Shadow:
    """Executes one `StartShadow` on the held `instance`."""

    def __init__(self, host, instance, order):
        self.host = host
        self.stream = None
        self._world = host.world
        self._instance = instance
        self._order = order
        self._state = "starting"
        self._start_time = host.world.now
        self._remaining_wave_count = MAX_WAVE_COUNT
        self._replayed_step_count = 0
        self._is_finishing = self._is_cancelled = self._is_synchronized = False
        self._start_wave()

    def finish(self):
        self._is_finishing, self._remaining_wave_count = True, MAX_WAVE_COUNT
        if self.stream is None and not self._is_cancelled:
            self._start_wave()

    def cancel(self):
        self._is_cancelled = True
        if self.stream:
            self.stream.is_open = False
        self.stream = None

    def receive(self, stream, kind, payload):
        if stream is self.stream and self._instance.is_alive:
            getattr(self, f"_receive_{kind}")(*payload)

    def _start_wave(self):
        source = self._order.source
        source_host = self._world.hosts[source.node_id]
        self._remaining_wave_count -= 1
        self.stream = stream = Stream(self._world, self, source_host)

        def accept():
            primary = source_host.instances.get(source.instance_id)
            if primary and primary.is_alive and primary.generation == self._order.generation:
                primary.start_wave(stream)
            else:
                stream.send("broken")

        if source_host.is_alive and self._world.network.can_exchange(self.host.id, source_host.id):
            source_host.call_later(self._world.network.draw_delay(), accept)
        else:
            timeout = self._world.parameters.failure_timeout_seconds
            self.host.call_later(timeout, self.receive, stream, "broken", ())

    def _receive_piece(self, step, state):
        instance = self._instance
        instance.step, instance.state, instance.position = step, state, None
        self._replayed_step_count, self._is_synchronized = 0, False
        self._finish_waves()

    def _receive_step(self, states):
        instance = self._instance
        # The rank's own contribution is not in the receive log.
        index = instance.stencil_groups.index(instance.group)
        states = (*states[:index], instance.state, *states[index + 1 :])
        instance.step, instance.position = instance.step + 1, None
        instance.state = compute_next_state(instance.group, states)
        if self._world.pending_divergence_count:
            self._world.pending_divergence_count -= 1
            instance.state ^= 1
        self._replayed_step_count += 1
        self._is_synchronized = False
        if self._replayed_step_count >= MIN_REPLAYED_STEPS and not self.stream.frames:
            self._report_ready()

    def _receive_digest(self, checkpoint_id, state):
        instance = self._instance
        if state == instance.state:
            instance.position, self._is_synchronized = checkpoint_id, True
            self._submit("ready", checkpoint_id, instance.step)
        else:
            if self._world.parameters.is_divergence_fatal:
                instance.diverged_id = checkpoint_id
                mismatch = DigestMismatch(instance.id, checkpoint_id, "injected divergence")
                self.host.deliver(events.DigestDiffered(mismatch))
            self._submit("diverged")
            self.cancel()

    def _receive_end(self):
        self.stream = None
        if self._remaining_wave_count:
            self._start_wave()
        elif self._is_finishing:
            self._fail()
        else:
            self._finish_waves()
            self._report_ready()

    def _receive_broken(self):
        if not self._is_synchronized:
            self._fail()

    def _finish_waves(self):
        if self._state == "starting":
            self._submit("running")
            wave_seconds = self._world.now - self._start_time
            self.host.call_later(CATCH_UP_FACTOR * wave_seconds, self._report_ready)

    def _report_ready(self):
        if self._state == "running":
            self._submit("ready")

    def _fail(self):
        self.host.record(history.Problem("a shadow failed"))
        self._submit("failed")
        self.cancel()

    def _submit(self, state, checkpoint_id=None, step=0):
        self._state, order = state, self._order
        if not self._is_cancelled and self._instance.is_alive:
            self.host.deliver(
                events.ShadowChanged(order.instance_id, order.shadow_id, state, checkpoint_id, step)
            )
