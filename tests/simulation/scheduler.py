"""Simulated time."""

import heapq
import itertools


class Scheduler:
    """Runs callbacks in the order of their times, and of their scheduling for equal times."""

    def __init__(self):
        self.now = 0.0
        self._queue = []
        self._serials = itertools.count()

    def call_later(self, delay, callback, *arguments):
        heapq.heappush(self._queue, (self.now + delay, next(self._serials), callback, arguments))

    def run_next(self):
        self.now, _, callback, arguments = heapq.heappop(self._queue)
        callback(*arguments)
