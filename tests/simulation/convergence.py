"""What must hold once the faults have stopped, checked against the simulator's ground truth."""

import math

from tests.simulation.invariants import require

PERIOD_SECONDS = 0.5
MAX_MOVE_SECONDS = 60.0
# An election and the adoption may precede the repair.
MAX_REPAIR_TIMEOUTS = 6
FINAL_STEP_COUNT = 4


class Convergence:
    """Bounds the duration of each defect. An open-ended job ends only after it has had none."""

    def __init__(self, world, injector):
        self._world = world
        self._injector = injector
        self._defect_times = {}
        world.call_later(PERIOD_SECONDS, self._check)

    def _check(self):
        world = self._world
        world.call_later(PERIOD_SECONDS, self._check)
        previous_times, self._defect_times = self._defect_times, {}
        if world.now < self._injector.quiet_time or world.store.records[-1].outcome:
            return
        for defect, max_seconds in self._list_defects():
            time = max(self._injector.quiet_time, previous_times.get(defect, world.now))
            self._defect_times[defect] = time
            require(world.now - time <= max_seconds, f"{defect} for {max_seconds:g} s")
        is_converged = not self._defect_times and not self._injector.has_scheduled_faults
        if world.step_count == math.inf and is_converged:
            self._set_last_step()

    def _set_last_step(self):
        world = self._world
        instances = [item for host in world.get_live_hosts() for item in host.instances.values()]
        is_running = len(instances) == world.scenario.group_count and all(
            item.is_working for item in instances
        )
        steps = [item.step for item in instances]
        if is_running and min(steps) + FINAL_STEP_COUNT >= world.scenario.step_count:
            world.step_count = world.highest_step + FINAL_STEP_COUNT

    def _list_defects(self):
        world = self._world
        hosts, tail = world.get_live_hosts(), world.store.records[-1]
        usable_hosts = [host for host in hosts if not host.is_warned]
        for host in hosts:
            for instance in host.instances.values():
                route = host.routes[instance.group]
                if route is None or route.instance_id != instance.id:
                    yield f"the standby {instance.id} remains", MAX_MOVE_SECONDS
                if instance.shadow.log_id or instance.links.paused_groups:
                    yield f"{instance.id} keeps a log or a paused link", MAX_MOVE_SECONDS
            if len(host.instances) > 1 and not all(item.instances for item in usable_hosts):
                yield f"{host.id} has two groups beside an idle node", MAX_MOVE_SECONDS
        # A node counts from the time at which it has joined.
        member_count = sum(host.machine.agent.directive.retained_ids != () for host in usable_hosts)
        replica_count = min(world.parameters.replica_count, member_count)
        max_seconds = (
            MAX_REPAIR_TIMEOUTS * world.parameters.failure_timeout_seconds
            + world.scenario.repair_transfer_count * world.scenario.transfer_seconds
        )
        for group in range(world.scenario.group_count) if tail.newest_commit else ():
            key = (tail.newest_commit.checkpoint_id, group)
            copy_count = sum(key in host.cache for host in hosts)
            if 0 < copy_count < replica_count and key not in world.store.bundles:
                yield f"{key} has {copy_count} of {replica_count} copies", max_seconds
