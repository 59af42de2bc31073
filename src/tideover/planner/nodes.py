"""The simulated fleet: spares, booting nodes, node time and the holders of each bundle."""

import functools
import heapq
import math

from tideover.planner.inputs import Inputs
from tideover.planner.schedule import Schedule
from tideover.protocol.placement import assign_partners


@functools.lru_cache(maxsize=4)
def list_holders(node_count: int, domain_count: int, replica_count: int) -> list[list[int]]:
    """Return, for each group, the groups whose nodes hold its bundle, itself first."""
    domains = {str(group): str(group % domain_count) for group in range(node_count)}
    partners = assign_partners(domains, replica_count)
    return [[int(node), *map(int, partners[node][: replica_count - 1])] for node in domains]


class Nodes:
    """Requests one replacement for each lost node, as the provisioners do."""

    def __init__(self, inputs: Inputs, schedule: Schedule) -> None:
        self.spare_count = inputs.spare_count
        self._initial_count = inputs.node_count + inputs.spare_count
        self._schedule = schedule
        self._arrival_times: list[float] = []
        self._boots: list[tuple[float, float]] = []
        self._departure_times: list[float] = []

    @property
    def next_arrival_time(self) -> float:
        """When the next requested node becomes a spare."""
        return self._arrival_times[0] if self._arrival_times else math.inf

    def request_node(self, now: float) -> None:
        """Start a boot, after any shortage of capacity."""
        for start_time, end_time in self._schedule.shortages:
            if start_time <= now < end_time:
                now = end_time
        arrival_time = now + next(self._schedule.boot_delays)
        heapq.heappush(self._arrival_times, arrival_time)
        self._boots.append((now, arrival_time))

    def admit_arrivals(self, now: float) -> None:
        """Make spares of the nodes that have booted."""
        while self._arrival_times and self._arrival_times[0] <= now:
            heapq.heappop(self._arrival_times)
            self.spare_count += 1

    def record_departure(self, time: float) -> None:
        """End one node's lifetime."""
        self._departure_times.append(time)

    def sum_node_seconds(self, end_time: float) -> tuple[float, float]:
        """Return the agents' lifetimes and the boot delays, each summed up to `end_time`."""
        seconds = self._initial_count * end_time
        seconds += sum(max(0.0, end_time - end) for _, end in self._boots)
        seconds -= sum(max(0.0, end_time - time) for time in self._departure_times)
        return seconds, sum(max(0.0, min(end_time, end) - start) for start, end in self._boots)
