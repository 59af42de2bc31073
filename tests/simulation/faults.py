"""Applies the faults of a scenario."""

from tests.simulation.invariants import require
from tests.simulation.network import STORE
from tideover.protocol import events, history
from tideover.protocol.messages import NodeFault
from tideover.protocol.steps import Stage, get_stage, get_step

LOSSLESS_KINDS = ("drain", "cancelled_drain", "save_request", "capacity_outage", "store_outage")


def _has_left(host):
    return not host.is_alive or host.machine.agent.directive.is_dismissed


class FaultInjector:
    """`quiet_time` is when the last fault that has fired so far ends.

    `saves` has the time and the step of each fulfilled request for a checkpoint.
    `are_spares_drained` is set if a job's only node is reclaimed during a store outage, when no
    new node can join, and every spare has left after a drain. That reclaim may cost steps.
    """

    def __init__(self, world):
        self._world = world
        self._armed_faults = []
        self._is_started = False
        self._source_ids = self._target_ids = ()
        self._coordinator_id = None
        self.quiet_time = 0.0
        self.saves = []
        self.save_tails = []  # The store's last record at each of `saves`.
        self.are_spares_drained = False
        self._drained_hosts = []
        self._joined_ids = set()
        self._scheduled_count = len(world.scenario.faults)
        for fault in world.scenario.faults:
            if fault.time < 0:
                world.call_later(1 + fault.time, self._arm, fault)

    @property
    def has_scheduled_faults(self):
        return self._scheduled_count > 0

    def observe(self, entry):
        world = self._world
        if isinstance(entry, history.CoordinatorStarted):
            self._coordinator_id = entry.node_id
        elif isinstance(entry, history.NodeJoined):
            self._joined_ids.add(entry.member_id)
        elif isinstance(entry, history.StepReached) and not self._is_started:
            self._is_started = True
            for fault in world.scenario.faults:
                if fault.time >= 0:
                    world.call_later(fault.time, self._arm, fault)
        elif isinstance(entry, history.PhaseStarted):
            if entry.source_ids or entry.target_ids:
                self._source_ids, self._target_ids = entry.source_ids, entry.target_ids
            self.fire_triggered_faults(entry.phase)

    def fire_triggered_faults(self, trigger):
        """`trigger` is a phase of the history, or the name of an instruction of a takeover."""
        for fault in [fault for fault in self._armed_faults if fault.trigger == trigger]:
            self._armed_faults.remove(fault)
            self._world.call_later(fault.delay, self._fire, fault)

    def _arm(self, fault):
        self._scheduled_count -= 1
        if fault.trigger:
            self._armed_faults.append(fault)
        else:
            self._fire(fault)

    def _fire(self, fault):
        world = self._world
        hosts = self._select_hosts(fault.selector)
        if hosts:
            self.quiet_time = max(self.quiet_time, world.now + fault.duration)
            host_ids = tuple(host.id for host in hosts)
            world.record_as_launcher(
                history.FaultInjected(fault.kind, host_ids, fault.trigger, fault.duration)
            )
            getattr(self, f"_inject_{fault.kind}")(hosts, fault.duration)

    def _select_hosts(self, selector):
        world = self._world
        hosts = world.get_live_hosts()
        if not hosts or selector == "all":
            return hosts
        host = world.random.choice(hosts)
        if selector == "newest":
            return hosts[-1:]
        if selector == "failure_domain":
            return [other for other in hosts if other.failure_domain == host.failure_domain]
        if selector == "node_and_replica":
            commit = world.store.records[-1].newest_commit
            holder_ids = world.random.choice(commit.holders) if commit else ()
            return [other for other in hosts if other.id in holder_ids] or [host]
        preferred_ids = {
            "coordinator": (self._coordinator_id,),
            "follower": [
                host.id
                for host in hosts
                if host.id != self._coordinator_id
                and any(instance.generation for instance in host.instances.values())
            ],
            "unwarned": [
                host.id
                for host in hosts
                if not host.is_warned and any(item.generation for item in host.instances.values())
            ],
            "owner": [host.id for host in hosts if host.instances],
            "spare": [host.id for host in hosts if not host.instances],
            "source": self._source_ids,
            "target": self._target_ids,
        }.get(selector, (selector,))
        return [world.random.choice([h for h in hosts if h.id in preferred_ids] or [host])]

    def _inject_reclaim(self, hosts, duration):
        self._inject_false_notice(hosts, duration)
        for host in hosts:
            self._world.call_later(duration, self._world.kill, host, self._world.draw_bool())
        if self._world.store.outage_count and any(map(_has_left, self._drained_hosts)):
            others = (self._world.hosts[node_id] for node_id in self._joined_ids)
            self.are_spares_drained |= all(_has_left(host) for host in others if host not in hosts)

    def _inject_false_notice(self, hosts, duration):
        for host in hosts:
            host.is_warned = True
            host.run(host.deliver, events.Noticed(duration))
        self._world.notice_bounds.note_notice(hosts, duration)
        self._world.provision()

    def _inject_kill(self, hosts, duration):
        for host in hosts:
            self._world.kill(host, is_silent=False)

    def _inject_silent_kill(self, hosts, duration):
        for host in hosts:
            self._world.kill(host, is_silent=True)

    def _inject_pause(self, hosts, duration):
        self._mark_disturbed(hosts, duration)
        for host in hosts:
            host.pause_count += 1
            self._world.call_later(duration, host.unpause)

    def _inject_isolation(self, hosts, duration):
        """Cut the hosts off from all other nodes, but not from the store."""
        links = self._list_outgoing_links(hosts)
        self._block(links + [(target, source) for source, target in links], duration)

    def _inject_partition(self, hosts, duration):
        self._inject_isolation(hosts, duration)
        if self._world.draw_bool():
            self._inject_store_partition(hosts, duration)

    def _inject_one_way_partition(self, hosts, duration):
        links = self._list_outgoing_links(hosts)
        self._block(links if self._world.draw_bool() else [link[::-1] for link in links], duration)

    def _inject_link_failure(self, hosts, duration):
        link = (hosts[0].id, self._world.random.choice(self._world.get_live_hosts()).id)
        if link[0] != link[1]:
            self._block([link, link[::-1]], duration)

    def _inject_store_partition(self, hosts, duration):
        self._mark_disturbed(hosts, duration)
        self._block([(host.id, STORE) for host in hosts], duration)

    def _inject_read_only_store(self, hosts, duration):
        self._mark_disturbed(hosts, duration)
        for host in hosts:
            self._raise_counter(host, "read_only_count", duration)

    def _inject_full_cache(self, hosts, duration):
        self._world.invariants.note_node_faults(len(hosts))
        for host in hosts:
            self._raise_counter(host, "full_cache_count", duration)

    def _inject_slow_inbound(self, hosts, duration):
        for host in hosts:
            self._raise_counter(host, "slow_inbound_count", duration)

    def _inject_slow_outbound(self, hosts, duration):
        for host in hosts:
            self._raise_counter(host, "slow_outbound_count", duration)

    def _inject_slow_link(self, hosts, duration):
        self._inject_slow_inbound(hosts, duration)
        self._inject_slow_outbound(hosts, duration)

    def _inject_disk_error(self, hosts, duration):
        self._world.invariants.note_node_faults(len(hosts))
        for host in hosts:
            host.run(host.deliver, events.NodeFaulted(NodeFault("injected disk error")))
            if instance := self._select_instance(host):
                instance.fail("crash")

    def _inject_connection_reset(self, hosts, duration):
        for endpoint in [endpoint for host in hosts for endpoint in host.endpoints.values()]:
            endpoint.abort()
            endpoint.remote.abort()

    def _inject_store_outage(self, hosts, duration):
        self._raise_counter(self._world.store, "outage_count", duration)

    def _inject_flaky_store(self, hosts, duration):
        self._mark_disturbed(self._world.get_live_hosts(), duration)
        self._raise_counter(self._world.store, "flaky_count", duration)

    def _inject_corrupt_cache(self, hosts, duration):
        for host in hosts:
            self._corrupt(host.cache, host.corrupt_keys)

    def _inject_corrupt_store(self, hosts, duration):
        self._corrupt(self._world.store.bundles, self._world.store.corrupt_keys)

    def _inject_rank_crash(self, hosts, duration):
        for host in filter(self._select_instance, hosts):
            instance = self._select_instance(host)
            # The agent may have entered a generation whose `Resume` the ranks have yet to get.
            reports = host.machine.agent.get_state().instances
            generation = next((r.generation for r in reports if r.instance_id == instance.id), None)
            self._world.failed_attempts.add(generation or instance.attempt)
            instance.fail("crash")

    def _inject_rank_hang(self, hosts, duration):
        instance = self._select_instance(hosts[0])
        if (
            instance
            and instance.image.point == "compute"
            and get_stage(instance.image.word) == Stage.STEPS
        ):
            self._world.failed_attempts.add(instance.attempt)
            instance.is_hung = True

    def _inject_divergence(self, hosts, duration):
        for instance in hosts[0].instances.values():
            instance.shadow.is_diverging = True

    def _inject_stuck_sandbox(self, hosts, duration):
        hosts[0].is_sandbox_stuck = True

    def _inject_program_error(self, hosts, duration):
        if instance := self._select_instance(hosts[0]):
            instance.fail("error")

    def _inject_agent_error(self, hosts, duration):
        hosts[0].run(hosts[0].deliver, events.ErrorRaised("injected error"))

    def _inject_lost_message(self, hosts, duration):
        if instance := self._select_instance(hosts[0]):
            instance.next_send_defect = "lost"

    def _inject_deadlock(self, hosts, duration):
        if instance := self._select_instance(hosts[0]):
            self._world.invariants.expected_errors.append("deadlock")
            instance.next_send_defect = "omitted"

    def _inject_corrupt_output(self, hosts, duration):
        if commit := self._world.store.records[-1].newest_commit:
            self._world.invariants.unusable_ids.add(commit.checkpoint_id)
            self._inject_kill(hosts[:1], duration)

    def _inject_lost_chunk(self, hosts, duration):
        """A node finds no copy of a chunk from some step on. Its search takes `duration`."""
        world, host = self._world, hosts[0]
        first_step = world.random.randint(0, world.highest_step)

        def list_unusable_ids():
            tail = world.store.records[-1]
            commits = (*tail.commits, *filter(None, [tail.flush]))
            memory_ids = {item.checkpoint_id for item in commits if item.level == "memory"}
            later_ids = {i.checkpoint_id for i in (*commits, *tail.earlier) if i.step >= first_step}
            return tuple(sorted(memory_ids | later_ids)), tail.output

        def report(result):
            checkpoint_ids, output = result
            world.invariants.abandoned_ids.update(checkpoint_ids)
            for checkpoint_id in checkpoint_ids:
                host.record(history.BundleUnusable(checkpoint_id, 0, cause="output"))
            host.deliver(events.CommitsUnusable(checkpoint_ids))
            if output:
                host.abandon_output(output.checkpoint_id)
            else:
                self._inject_rank_crash([host], 0)

        host.call_later(duration, world.store.request, host, list_unusable_ids, report)

    def _inject_store_slowdown(self, hosts, duration):
        self._mark_disturbed(self._world.get_live_hosts(), duration + 4)
        self._raise_counter(self._world.store, "slowdown_count", duration)

    def _inject_obstacle(self, hosts, duration):
        if instance := self._select_instance(hosts[0]):
            self._world.invariants.note_obstacle(duration)
            instance.obstructed_until = self._world.now + duration

    def _inject_coordinator_link_failure(self, hosts, duration):
        link = (hosts[0].id, self._coordinator_id)
        self._block([link, link[::-1]], duration)

    def _inject_no_capacity(self, hosts, duration):
        self._inject_capacity_outage(hosts, duration)
        self._inject_reclaim(hosts, duration / 2)

    def _inject_capacity_outage(self, hosts, duration):
        self._world.no_capacity_until = self._world.now + duration

    def _inject_stop(self, hosts, duration):
        for host in hosts:
            host.run(host.deliver, events.StopRequested())

    def _inject_drain(self, hosts, duration):
        self._drained_hosts += hosts
        for host in hosts:
            host.is_warned = True
            host.run(host.deliver, events.DrainRequested())
        self._world.provision()

    def _inject_cancelled_drain(self, hosts, duration):
        def cancel(host):
            host.is_warned = host.machine.agent.deadline is not None
            host.deliver(events.DrainRequested(is_cancelled=True))

        self._inject_drain(hosts, duration)
        for host in hosts:
            host.call_later(duration / 4, cancel, host)

    def _inject_save_request(self, hosts, duration):
        """Repeat the request to the recorded coordinator, as `tideover checkpoint` does."""
        world = self._world
        instances = [item for host in world.get_live_hosts() for item in host.instances.values()]
        steps = [
            get_step(item.image.word) for item in instances if item.is_alive and item.generation
        ]

        def repeat(epoch):
            tail, progress = world.store.records[-1], None
            if tail.outcome is not None:
                return
            host = world.hosts[tail.leader.node_id] if tail.leader else None
            if host and host.is_alive and not host.pause_count:
                progress = host.machine.request_save(epoch, 0)
            if progress is None or progress.stored_step is None:
                world.call_later(0.2, repeat, progress.epoch if progress else epoch)
                return
            step = progress.stored_step
            stored = (record.newest_store_commit for record in world.store.records)
            require(step in [item.step for item in stored if item], f"step {step} is not stored")
            is_undisturbed = all(fault.kind in LOSSLESS_KINDS for fault in world.scenario.faults)
            require(
                not is_undisturbed or step >= min(steps, default=0),
                f"a request at the steps {steps} is answered with step {step}",
            )
            self.saves.append((world.now, step))
            self.save_tails.append(tail)

        repeat(None)

    def _select_instance(self, host):
        instances = host.instances.values() if not host.pause_count else ()
        return next(
            (item for item in instances if item.is_alive and item.image.point != "exited"), None
        )

    def _corrupt(self, bundles, corrupt_keys):
        keys = [key for key in bundles if self._world.draw_bool()]
        corrupt_keys.update(keys)
        self._world.invariants.damaged_keys.update(keys)

    def _list_outgoing_links(self, hosts):
        """Include the nodes that start during the partition, on the other side."""
        inside_ids = [host.id for host in hosts]
        all_ids = [f"node-{index}" for index in range(len(self._world.hosts) + 8)]
        return [(a, b) for a in inside_ids for b in all_ids if b not in inside_ids]

    def _block(self, links, duration):
        self._world.network.block(links)
        self._world.call_later(duration, self._world.network.unblock, links)

    def _mark_disturbed(self, hosts, duration):
        for host in hosts:
            host.disturbed_until = max(host.disturbed_until, self._world.now + duration)

    def _raise_counter(self, owner, name, duration):
        def add(count):
            setattr(owner, name, getattr(owner, name) + count)

        add(1)
        self._world.call_later(duration, add, -1)
