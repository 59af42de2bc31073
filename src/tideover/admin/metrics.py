"""A job's status as Prometheus metrics."""

import threading
from collections.abc import Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tideover.admin.client import JobClient
from tideover.errors import TideoverError
from tideover.protocol.status import JobState, JobStatus

_STATUS_GAUGES = {
    "step": ("step", "The current step."),
    "step_count": ("planned_steps", "The job's number of steps, if it is known."),
    "committed_step": ("committed_step", "Steps below this are on two nodes or in the store."),
    "store_step": ("store_step", "Steps below this are in the store."),
    "step_seconds": ("step_duration_seconds", "The measured duration of a step."),
    "seconds_at_risk": ("at_risk_seconds", "The computing time that a sudden loss would cost."),
    "checkpoint_interval_seconds": ("checkpoint_interval_seconds", "Between checkpoints."),
    "store_interval_seconds": ("store_interval_seconds", "Between flushes to the store."),
}


class JobCollector(Collector):
    """Reads the commit log's tail and asks the coordinator at each scrape."""

    def __init__(self, job_name: str, client: JobClient) -> None:
        self._job_name = job_name
        self._client = client
        self._lock = threading.Lock()
        self._sudden_loss_count = 0

    def collect(self) -> Iterator[Metric]:
        """Yield the metrics. Only `tideover_up` remains if the job cannot be read."""
        up_help = "Whether the job could be read from the store."
        try:
            with self._lock:
                tail = self._client.read_tail()
                live_status = self._client.query_status(tail)
                status = live_status or self._client.read_stored_status(tail)
                # A coordinator's unrecorded count is lost with it, and a counter must not decrease.
                self._sudden_loss_count = max(
                    self._sudden_loss_count, tail.sudden_loss_count, status.sudden_loss_count
                )
        except TideoverError:
            yield self._create_gauge("up", up_help, 0)
            return
        yield self._create_gauge("up", up_help, 1)
        is_live = live_status is not None
        yield self._create_gauge("coordinator_up", "Whether a coordinator answers.", is_live)
        states = {state: int(state == status.state) for state in get_args(JobState)}
        yield self._create_labelled_gauge("state", "1 for the job's state.", "state", states)
        for field, (name, help_text) in _STATUS_GAUGES.items():
            if (value := getattr(status, field)) is not None:
                yield self._create_gauge(name, help_text, value)
        for name, help_text, count in (
            ("sudden_losses", "Losses without a notice.", self._sudden_loss_count),
            ("elections", "Coordinators that were elected.", tail.ballot[0]),
        ):
            counter = CounterMetricFamily(f"tideover_{name}", help_text, labels=["job_name"])
            counter.add_metric([self._job_name], count)
            yield counter
        if live_status is not None:
            yield from self._collect_nodes(live_status)

    def _collect_nodes(self, status: JobStatus) -> Iterator[Metric]:
        """Node ids are no labels, since a long job has thousands of them."""
        nodes = status.nodes
        counts = {
            "active": sum(bool(node.ranks) for node in nodes),
            "spare": sum(not node.ranks for node in nodes),
        }
        yield self._create_labelled_gauge("nodes", "Nodes with and without ranks.", "role", counts)
        warned_count = sum(node.seconds_to_deadline is not None for node in nodes)
        yield self._create_gauge("warned_nodes", "Nodes that have a notice.", warned_count)
        draining_count = sum(node.is_draining for node in nodes)
        yield self._create_gauge("draining_nodes", "Nodes that are draining.", draining_count)
        state_bytes = sum(node.state_bytes for node in nodes)
        yield self._create_gauge("state_bytes", "The size of all ranks' state.", state_bytes)

    def _create_gauge(self, name: str, help_text: str, value: float) -> Metric:
        gauge = GaugeMetricFamily(f"tideover_{name}", help_text, labels=["job_name"])
        gauge.add_metric([self._job_name], value)
        return gauge

    def _create_labelled_gauge(
        self, name: str, help_text: str, label: str, values: dict[str, int]
    ) -> Metric:
        gauge = GaugeMetricFamily(f"tideover_{name}", help_text, labels=["job_name", label])
        for label_value, value in values.items():
            gauge.add_metric([self._job_name, label_value], value)
        return gauge
