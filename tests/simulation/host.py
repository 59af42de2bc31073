"""One machine: the production state machines and a model of their driver."""

import math

import msgspec

from tests.simulation.invariants import require
from tests.simulation.links import EPSILON, Link
from tests.simulation.ranks import Instance
from tideover.agent.cache.fetch_meter import MIN_RATE_SECONDS
from tideover.agent.cache.store_transfer import MAX_IN_FLIGHT_BYTES, MIN_MEASURED_SHARE
from tideover.protocol import events, history, instructions
from tideover.protocol.messages import (
    CpuSpeed,
    Directive,
    Measurements,
    NodeDescription,
    Plan,
    PlanUpdate,
)
from tideover.protocol.node import Node
from tideover.protocol.store_probe import MIN_FAILURE_COUNT

# The share of a bundle that `UploadMeter` assumes to be in flight, for 40 GB.
IN_FLIGHT_SHARE = MAX_IN_FLIGHT_BYTES / 40e9
MISPREDICTED_SHARE = 0.01
STATUS_WRITE_SECONDS = 2.0


class Host:
    """A dead host keeps `cache` as evidence. A silent one died without closing its connections."""

    def __init__(self, world, index, start_index):
        self.world = world
        self.id = f"node-{index}"
        self.failure_domain = f"domain-{index % world.scenario.failure_domain_count}"
        description = NodeDescription(self.id, self.id, self.failure_domain, index)
        self.machine = Node(description, world.parameters, start_index)
        self.is_alive = True
        self.is_silent = False
        self.is_warned = False
        self.is_sandbox_stuck = False
        self.read_only_count = self.full_cache_count = 0
        self.pause_count = 0
        self.disturbed_until = 0.0
        self.endpoints = {}
        self.instances = {}
        self.routes = ()
        self.cache = {}
        self.corrupt_keys = set()
        self.slow_inbound_count = self.slow_outbound_count = 0
        self._link_factor = world.scenario.link_factors[index % len(world.scenario.link_factors)]
        self.inbound = Link(lambda: self._get_link_seconds(self._is_inbound_slow()))
        self.outbound = Link(lambda: self._get_link_seconds(self._is_outbound_slow()))
        self._operations = {}
        self._upload_flows = {}
        self._fetch_flows = {}
        self._pull_callbacks = {}
        self._store_error_time = self._status_written_at = -math.inf
        self._deferred_calls = []
        self._is_poll_scheduled = self._is_poll_timer_set = False
        self._monotonic_offset = world.random.uniform(0, 1e5)
        self._wall_offset = world.random.uniform(0, world.scenario.clock_offset_seconds)
        self._measurements = Measurements(
            step_seconds=world.scenario.step_seconds * world.scenario.boundary_stride,
            longest_step_seconds=world.scenario.step_seconds * world.scenario.boundary_stride,
            free_memory_bytes=world.scenario.free_memory_bytes,
        )
        if (slow_ids := world.scenario.slow_cpu_ids) is not None:
            speed = CpuSpeed(1 if self.id in slow_ids else 3, index)
            self._measurements = msgspec.structs.replace(self._measurements, speed=speed)
        self.record(
            history.NodeStarted(index, self.failure_domain, world.parameters.max_loss_seconds)
        )
        self.call_later(0.0, self._tick)

    def call_later(self, delay, callback, *arguments):
        self.world.call_later(delay, self.run, callback, *arguments)

    def run(self, callback, *arguments):
        if not self.is_alive:
            return
        if self.pause_count:
            self._deferred_calls.append((callback, arguments))
        else:
            callback(*arguments)

    def unpause(self):
        self.pause_count -= 1
        calls, self._deferred_calls = self._deferred_calls, []
        for callback, arguments in calls:
            self.run(callback, *arguments)
        # Timers can fire before the event loop has read the sockets.
        self.run(self._poll)

    def deliver(self, event):
        self.world.trace(self.id, event)
        self.machine.handle(event, self.world.now + self._monotonic_offset)
        if isinstance(event, events.Noticed) and self._has_grown():
            self._submit_sample()
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self.call_later(self.world.network.draw_delay() / 2, self._poll)

    def record(self, entry):
        time = self.world.now + self._wall_offset
        self.world.record(msgspec.structs.replace(entry, time=time, node_id=self.id))

    def terminate(self, is_silent=False):
        self.is_alive, self.is_silent = False, is_silent
        for instance in self.instances.values():
            instance.stop(is_silent)
        for endpoint in list(self.endpoints.values()):
            endpoint.close()
        self.world.flows.request_update()

    def finish_capture(self, event, bundle):
        key = (bundle.checkpoint_id, bundle.group)
        self.cache[key] = bundle
        if self.world.highest_step < self.world.scenario.allocation_iteration:
            self.world.small_ids.add(bundle.checkpoint_id)
        self.deliver(event)
        self.call_later(self.world.draw(0.02), self._report_digest, key)

    def start_pull(self, instance_id, source, key, has_predicted, finish):
        """Call `finish` with the bundle, or with None. Only the missing pages cross the link."""
        share = MISPREDICTED_SHARE if has_predicted else self._get_missing_share(key)
        deadline = self.world.now + self.world.parameters.failure_timeout_seconds
        delay, self._pull_callbacks[instance_id] = self._get_transfer_delay(source, share), finish
        arguments = (self.world.hosts[source.node_id], key, deadline)
        self._start_operation("pull", instance_id, delay, self._pull, *arguments, share=share)

    def cancel_pull(self, instance_id):
        if finish := self._pull_callbacks.pop(instance_id, None):
            self._cancel_operation("pull", instance_id)
            finish(None)

    def report_corruption(self, key):
        if key in self.corrupt_keys and key in self.cache:
            self.deliver(events.BundleCorrupt(key))

    def abandon_output(self, checkpoint_id):
        """End each final publication of the output commit, as one that lacks a chunk does."""
        for kind, key in list(self._operations):
            if kind == "publish" and key[0] == checkpoint_id:
                self._cancel_operation(kind, key)
                self.deliver(events.CommitsUnusable((checkpoint_id,)))
                self.deliver(events.BundleCorrupt(key, is_released=True))

    def report_store_error(self):
        if self.world.now - self._store_error_time > 5:
            self._store_error_time = self.world.now
            self.record(history.Problem("the store does not answer"))

    def _report_digest(self, key):
        if key in self.cache:
            self.deliver(events.BundleReady(key, self.cache[key].digest))

    def _has_grown(self):
        agent, world = self.machine.agent, self.world
        is_allocated = world.highest_step >= world.scenario.allocation_iteration
        is_outgrown = is_allocated and agent.directive.committed_id in world.small_ids
        return is_outgrown and agent.is_departing and bool(self.instances)

    def _tick(self):
        self._submit_sample()
        self._poll()
        now = self.world.now + self._monotonic_offset
        if self.world.random.random() < 0.1 and (status := self.machine.get_status(now)):
            self.world.invariants.check_status(status)
        self._write_status(now)
        self.call_later(self.world.scenario.poll_seconds, self._tick)

    def _write_status(self, now):
        """The write draws no random number, so that it changes no seed's other events."""
        if now < self._status_written_at + STATUS_WRITE_SECONDS:
            return
        self._status_written_at, status = now, self.machine.get_status(now)
        if status and (work := status.unsaved_work) and self.world.store.is_reachable(self):
            seconds = work.unobserved_seconds and work.unobserved_seconds + STATUS_WRITE_SECONDS
            self.world.store.unsaved_work = msgspec.structs.replace(
                work, unobserved_seconds=seconds
            )

    def _submit_sample(self):
        progress = tuple(item.get_progress() for item in self.instances.values() if item.is_alive)
        now = self.world.now + self._monotonic_offset
        is_failing = self.read_only_count and (
            self.machine.coordinator or self.machine.agent.cache.is_writing_to_store
        )
        failure_count = MIN_FAILURE_COUNT if is_failing else None
        if any(item.is_alive and item.is_waiting_for_store for item in self.instances.values()):
            failure_count = failure_count or 0
        measurements = self._measurements
        if self._upload_flows:
            seconds = self._project_upload_seconds()
            measurements = msgspec.structs.replace(measurements, upload_seconds=seconds)
        if self._fetch_flows:
            times = self._project_fetch_times()
            measurements = msgspec.structs.replace(measurements, fetch_times=times)
        if self._has_grown():
            seconds = self.inbound.get_bundle_seconds()
            measurements = msgspec.structs.replace(
                measurements, transfer_seconds=seconds, has_grown=True
            )
        self.machine.handle(events.Sampled(progress, measurements, failure_count), now)

    def _project_fetch_times(self):
        """A flow goes on while its source is unreachable, but the driver would measure no rate."""
        flows = self._fetch_flows.items()
        self._fetch_flows = {key: item for key, item in flows if item[0].is_active()}
        return tuple(
            (key, (1 - flow.moved_share) / flow.rate)
            for key, (flow, source) in self._fetch_flows.items()
            if flow.elapsed_seconds > MIN_RATE_SECONDS and flow.moved_share < 1 - EPSILON
            if source.is_alive and not source.pause_count
            if self.world.network.can_exchange(self.id, source.id)
        )

    def _project_upload_seconds(self):
        self._upload_flows = {
            key: flow for key, flow in self._upload_flows.items() if flow.is_active()
        }
        flows = self._upload_flows.values()
        if any(flow.moved_share < MIN_MEASURED_SHARE for flow in flows):
            return 0.0
        times = (flow.elapsed_seconds / flow.moved_share for flow in flows)
        return (1 + IN_FLIGHT_SHARE) * max(times, default=0.0)

    def _poll(self):
        self._is_poll_scheduled = False
        for item in self.machine.poll(self.world.now + self._monotonic_offset):
            if not self.is_alive:
                break
            if isinstance(item, history.Entry):
                self.record(item)
            else:
                self.world.trace(self.id, item)
                _HANDLERS[type(item)](self, item)
        poll_time = self.machine.get_poll_time()
        if poll_time is not None and not self._is_poll_timer_set:
            self._is_poll_timer_set = True
            delay = poll_time - self.world.now - self._monotonic_offset
            self.call_later(max(0.001, delay), self._handle_poll_timer)

    def _handle_poll_timer(self):
        self._is_poll_timer_set = False
        self._poll()

    def _connect(self, order):
        self.world.network.connect(self, order.connection_id, self.world.hosts[order.node_id])

    def _send(self, order):
        if isinstance(order.message, Plan | PlanUpdate):
            self.world.invariants.observe_plan(order.message.header)
        elif isinstance(order.message, Directive) and order.message.cut:
            self.world.invariants.observe_cut(order.message.cut)
        if endpoint := self.endpoints.get(order.connection_id):
            endpoint.send(order.message)

    def _disconnect(self, order):
        if endpoint := self.endpoints.get(order.connection_id):
            endpoint.close()

    def _append(self, order):
        store = self.world.store
        self.world.invariants.check_proposal(order.record)
        store.request(
            self,
            lambda: store.append(order.record),
            lambda record: self.deliver(events.SlotFilled(record)),
            may_land_late=True,
        )

    def _read_store(self, order):
        store = self.world.store

        def read_objects():
            is_outnumbered = len(store.heartbeats) > (order.member_count or math.inf)
            heartbeats = tuple(
                heartbeat
                for node_id, heartbeat in store.heartbeats.items()
                if order.node_ids is None or node_id in order.node_ids or is_outnumbered
            )
            stored = tuple(key for key in store.bundles if key[0] in order.checkpoint_ids)
            return heartbeats, stored

        def request_tail(objects):
            commit = order.earlier and store.get_earlier_commit(order.earlier)
            store.request(
                self,
                lambda: events.StoreRead(
                    order.read_id, store.records[-1], *objects, commit, store.unsaved_work
                ),
                self.deliver,
            )

        store.request(self, read_objects, request_tail)

    def _write_heartbeat(self, order):
        store = self.world.store
        store.request(
            self, lambda: store.write_heartbeat(self.id, order.heartbeat), is_retried=False
        )

    def _collect_garbage(self, order):
        store = self.world.store
        store.request(
            self,
            lambda: store.collect_garbage(order.kept_ids, order.epoch),
            is_retried=False,
            may_land_late=True,
        )

    def _apply_plan(self, order):
        self.world.invariants.observe_plan(order.plan.header)
        self.routes = order.plan.routes
        for instance in self.instances.values():
            instance.links.apply_plan(order.plan)

    def _start_instance(self, order):
        require(order.instance_id not in self.instances, f"{order.instance_id} started twice")
        self.instances[order.instance_id] = Instance(
            self, order, self.machine.agent.plan.header.launch_id
        )

    def _stop_instance(self, order):
        self.instances.pop(order.instance_id).stop()
        self.cancel_pull(order.instance_id)
        if order.saves_evidence:
            event = events.EvidenceSaved(order.instance_id)
            self.call_later(self.world.scenario.upload_seconds, self.deliver, event)

    def _command_instance(self, order):
        instance = self.instances[order.instance_id]
        self.world.observe_instruction(order)
        if instance.is_alive:
            instance.execute(order)

    def _start_operation(self, kind, key, delay, attempt, *arguments, share=1.0):
        """Call `attempt` after `delay`, and again while it returns False.

        A tuple of links as `delay` stands for the time in which `share` of a bundle crosses them.
        """
        token = self._operations[kind, key] = object()

        def is_active():
            return self.is_alive and self._operations.get((kind, key)) is token

        def run():
            if not is_active():
                return
            if attempt(key, *arguments) is False:
                self.call_later(0.02 if kind == "pull" else 0.3, run)
            else:
                del self._operations[kind, key]

        if isinstance(delay, tuple):
            flow = self.world.flows.start_flow(delay, is_active, lambda: self.run(run), share)
            if kind == "upload":
                self._upload_flows[key] = flow
            elif kind == "fetch" and (source := arguments[0].source):
                self._fetch_flows[key] = flow, self.world.hosts[source.node_id]
        else:
            self.call_later(delay, run)

    def _cancel_operation(self, kind, key):
        self._operations.pop((kind, key), None)
        self.world.flows.request_update()

    def _is_inbound_slow(self):
        return self.slow_inbound_count or self.id in self.world.scenario.slow_node_ids

    def _is_outbound_slow(self):
        return self.slow_outbound_count or (self.id, None) in self.world.scenario.slow_paths

    def _get_link_seconds(self, is_slow):
        scenario = self.world.scenario
        seconds = scenario.transfer_seconds * self._link_factor
        return seconds * (scenario.slow_link_factor if is_slow else 1)

    def _list_store_links(self, link):
        """Without `is_link_shared`, each transfer has a node's link of its own."""
        if not self.world.scenario.is_link_shared:
            link = Link(lambda: self._get_link_seconds(False))
        return link, self.world.store.bandwidth

    def _start_fetch(self, order):
        share = self._get_missing_share(order.key)
        delay = self._get_transfer_delay(order.source, share)
        deadline = self.world.now + self.world.parameters.failure_timeout_seconds
        self._start_operation("fetch", order.key, delay, self._fetch, order, deadline, share=share)

    def _get_transfer_delay(self, source, share):
        scenario = self.world.scenario
        source_id, seconds = source and source.node_id, self.inbound.get_bundle_seconds()
        if {(source_id, self.id), (source_id, None)}.intersection(scenario.slow_paths):
            seconds *= scenario.slow_link_factor
        if source is None and scenario.store_bundle_seconds is not None:
            return self._list_store_links(self.inbound)
        if not scenario.is_link_shared or source is None:
            return self.world.draw(share * seconds)
        links = (self.world.hosts[source_id].outbound, self.inbound)
        is_path_slow = (source_id, self.id) in scenario.slow_paths
        return (*links, Link(lambda: seconds)) if is_path_slow else links

    def _get_missing_share(self, key):
        world = self.world
        has_copy = any(item[1] == key[1] and item[0] not in world.small_ids for item in self.cache)
        return world.get_size_share(key[0]) * (world.scenario.changed_share if has_copy else 1.0)

    def _pull(self, instance_id, source, key, deadline):
        is_reachable = self.world.network.can_exchange(self.id, source.id) and source.is_alive
        is_ready = is_reachable and not source.pause_count and key in source.cache
        if not is_ready and self.world.now < deadline:
            return False
        is_valid = is_ready and key not in source.corrupt_keys
        self._pull_callbacks.pop(instance_id)(source.cache[key] if is_valid else None)
        return True

    def _fetch(self, key, order, deadline):
        if order.source is None:
            source = self.world.store
            is_reachable, bundle = source.is_reachable(self), source.bundles.get(key)
        else:
            source = self.world.hosts[order.source.node_id]
            can_exchange = self.world.network.can_exchange(self.id, source.id)
            is_reachable = can_exchange and source.is_alive and not source.pause_count
            bundle = source.cache.get(key)
            if can_exchange and not source.is_alive and not source.is_silent:
                deadline = 0.0
        if not is_reachable:
            if self.world.now < deadline:
                return False
            cause = "unreachable"
        elif bundle is None:
            cause = "corrupt" if order.source is None else "missing"
        elif key in source.corrupt_keys or order.digest not in (None, bundle.digest):
            cause = "corrupt"
            if order.source is not None:
                source.report_corruption(key)
        elif not self._has_room(key):
            cause = "cache"
        else:
            self.cache[key] = bundle
            self._measurements = msgspec.structs.replace(
                self._measurements,
                transfer_seconds=self.world.get_size_share(key[0])
                * self.inbound.get_bundle_seconds(),
                capture_seconds=self.world.scenario.capture_seconds,
            )
            self.deliver(events.BundleReady(key, bundle.digest))
            return True
        self.deliver(events.FetchFailed(key, cause, f"the copy is {cause}"))
        return True

    def _has_room(self, key):
        """Two bundles per local group are reserved."""
        groups = {instance.group for instance in self.instances.values()}
        if self.full_cache_count:
            return False
        replica_count = sum(item[1] not in groups for item in self.cache)
        required_count = replica_count + 1 + 2 * max(1, len(groups))
        return key[1] in groups or required_count <= self.world.scenario.cache_bundle_count

    def _write_to_store(self, key, bundle, write, event):
        if key in self.corrupt_keys:
            self.report_corruption(key)
        elif self.read_only_count or not self.world.store.is_reachable(self):
            return False
        else:
            write(key, bundle)
            self.call_later(self.world.network.draw_delay(), self.deliver, event)
        return True

    def _start_upload(self, order):
        bundle = self.cache[order.key]
        event = events.UploadDone(order.key, bundle.digest)

        def write(key, bundle):
            self.world.store.put_bundle(key, bundle)
            self.record(history.BundleStored(*key, digest=bundle.digest))

        if self.world.scenario.store_bundle_seconds is not None:
            delay = self._list_store_links(self.outbound)
        else:
            delay = self.world.draw(self.world.scenario.upload_seconds)
        self._start_operation(
            "upload", order.key, delay, self._write_to_store, bundle, write, event
        )

    def _publish_output(self, order):
        def write(key, bundle):
            self.world.invariants.check_publication(bundle, order.is_final)

        bundle, event = self.cache[order.key], events.PublishDone(order.key)
        delay = self.world.draw(self.world.scenario.upload_seconds)
        self._start_operation(
            "publish", order.key, delay, self._write_to_store, bundle, write, event
        )

    def _release_bundle(self, order):
        if self.cache.pop(order.key, None) and order.key not in self.corrupt_keys:
            self.world.invariants.check_release(self, order.key)
        self.corrupt_keys.discard(order.key)

    def _exit(self, order):
        self.terminate()
        self.world.observe_exit(self, order.outcome)


_HANDLERS = {
    instructions.Connect: Host._connect,
    instructions.Send: Host._send,
    instructions.Disconnect: Host._disconnect,
    instructions.Append: Host._append,
    instructions.ReadStore: Host._read_store,
    instructions.WriteHeartbeat: Host._write_heartbeat,
    instructions.CollectGarbage: Host._collect_garbage,
    instructions.ApplyPlan: Host._apply_plan,
    instructions.StartInstance: Host._start_instance,
    instructions.StopInstance: Host._stop_instance,
    instructions.SetLimit: Host._command_instance,
    instructions.AwaitBoundary: Host._command_instance,
    instructions.Freeze: Host._command_instance,
    instructions.PauseLinks: Host._command_instance,
    instructions.Capture: Host._command_instance,
    instructions.EndCut: Host._command_instance,
    instructions.SetPaused: Host._command_instance,
    instructions.SetReturnAllowed: Host._command_instance,
    instructions.Load: Host._command_instance,
    instructions.PrepareLoad: Host._command_instance,
    instructions.StartEarlyLoad: Host._command_instance,
    instructions.CancelPull: Host._command_instance,
    instructions.Resume: Host._command_instance,
    **dict.fromkeys(instructions.ShadowInstruction.__subclasses__(), Host._command_instance),
    instructions.StartFetch: Host._start_fetch,
    instructions.CancelFetch: lambda host, order: host._cancel_operation("fetch", order.key),
    instructions.StartUpload: Host._start_upload,
    instructions.CancelUpload: lambda host, order: host._cancel_operation("upload", order.key),
    instructions.ReleaseBundle: Host._release_bundle,
    instructions.SpillBundle: lambda host, order: require(order.key in host.cache, "not held"),
    instructions.PublishOutput: Host._publish_output,
    instructions.SetUploadRate: lambda host, order: None,
    instructions.SetPublicationPaused: lambda host, order: None,
    instructions.Exit: Host._exit,
}
