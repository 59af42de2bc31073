"""Transfers that share the capacity of links, with max-min fairness as under TCP."""

from collections import Counter
from dataclasses import dataclass
from typing import Any

# A capacity that a test or a fault changes takes effect within this time.
MAX_UPDATE_SECONDS = 0.25
EPSILON = 1e-9


class Link:
    """Moves one bundle in `get_bundle_seconds()`.

    `moved_bundle_count` includes the fractions that cancelled transfers moved.
    """

    def __init__(self, get_bundle_seconds):
        self.get_bundle_seconds = get_bundle_seconds
        self.moved_bundle_count = 0.0


@dataclass(eq=False)
class Flow:
    """The transfer of one bundle. `rate` is in bundles per second."""

    links: tuple[Link, ...]
    is_active: Any
    finish: Any
    moved_share: float = 0.0
    elapsed_seconds: float = 0.0
    rate: float = 0.0


class Flows:
    """All transfers of a world."""

    def __init__(self, world):
        self._world = world
        self._flows = []
        self._updated_at = 0.0
        self._timer_count = 0

    def start_flow(self, links, is_active, finish, share=1.0):
        """Call `finish` after `share` of a bundle has moved, unless `is_active` is False before."""
        self._flows.append(flow := Flow(links, is_active, finish, 1 - share))
        self.request_update()
        return flow

    def request_update(self, delay=0.0):
        """Divide the capacities again, because a flow may have ended."""
        if self._flows:
            self._timer_count += 1
            self._world.call_later(delay, self._update, self._timer_count)

    def _update(self, timer_count):
        if timer_count != self._timer_count:
            return
        seconds, self._updated_at = self._world.now - self._updated_at, self._world.now
        flows, self._flows = self._flows, []
        for flow in flows:
            flow.moved_share += flow.rate * seconds
            flow.elapsed_seconds += seconds if flow.rate else 0.0
            for link in flow.links:
                link.moved_bundle_count += flow.rate * seconds
            if flow.is_active() and flow.moved_share < 1 - EPSILON:
                self._flows.append(flow)
            elif flow.is_active():
                self._world.call_later(0.0, flow.finish)
        self._assign_rates()
        times = ((1 - flow.moved_share) / flow.rate for flow in self._flows)
        self.request_update(min([MAX_UPDATE_SECONDS, *times]))

    def _assign_rates(self):
        """The flows of the most contended link share it, and the others share what is left."""
        flows = self._flows
        capacities = {link: 1 / link.get_bundle_seconds() for flow in flows for link in flow.links}
        while flows:
            counts = Counter(link for flow in flows for link in flow.links)
            shares = {link: capacities[link] / count for link, count in counts.items()}
            rate, unassigned = min(shares.values()), []
            for flow in flows:
                if all(shares[link] > rate * (1 + EPSILON) for link in flow.links):
                    unassigned.append(flow)
                    continue
                flow.rate = rate
                for link in flow.links:
                    capacities[link] -= rate
            flows = unassigned
