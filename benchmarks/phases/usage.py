"""Sums a machine's samples over a span of time."""

import itertools
from collections import Counter

import numpy as np

from benchmarks.phases.profiler import RANK_ROLE, SAMPLES_PER_SECOND

CORE_USES = ("model", "runtime", "sending", "waiting in MPI", "frozen", "idle")
COUNTERS = ("sent_bytes", "received_bytes", "disk_seconds", "steal_seconds")


def classify_samples(key):
    """Other processes count as sending, since a virtual network's tunnel is one."""
    role, activity = key.split("/")
    if activity == "network" or role in ("other", "kernel"):
        return "sending"
    if role != RANK_ROLE:
        return "runtime"
    return "model" if activity in ("user", "paging") else "waiting in MPI"


class Usage:
    """Cumulative core seconds by use and by the profile's keys, and the machine's counters.

    A rank that sleeps in MPI leaves its core idle. Stolen time is part of the uses.
    """

    def __init__(self, recording):
        self.core_count, samples = recording.core_count, recording.samples
        self._times = np.array([sample.time for sample in samples])
        rows = []
        for previous, sample in itertools.pairwise([samples[0], *samples]):
            seconds = sample.time - previous.time
            row = Counter()
            for key, count in sample.profile.items():
                row[key] = count / SAMPLES_PER_SECOND
                row[classify_samples(key)] += row[key]
            idle_seconds = self.core_count * seconds - sum(row[use] for use in CORE_USES)
            row["frozen"] = max(0.0, min(idle_seconds, sample.stopped_rank_count * seconds))
            row["idle"] = idle_seconds - row["frozen"]
            rows.append(row)
        keys = {key for row in rows for key in row}
        self._totals = {key: np.cumsum([row[key] for row in rows]) for key in keys}
        self._totals |= {key: [getattr(sample, key) for sample in samples] for key in COUNTERS}

    def sum_between(self, start_time, end_time):
        return Counter(
            {
                key: float(np.diff(np.interp([start_time, end_time], self._times, totals))[0])
                for key, totals in self._totals.items()
            }
        )
