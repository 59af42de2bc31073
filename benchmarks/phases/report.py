"""Prints the tables of where a recorded job's time went, in Markdown."""

import itertools
import re
from collections import Counter

import numpy as np

from benchmarks.phases.probe import read_probes
from benchmarks.phases.recording import SAMPLE_SECONDS, read_recordings
from benchmarks.phases.spans import JobHistory, Span, get_machine_name, map_times
from benchmarks.phases.usage import CORE_USES, Usage
from tideover.protocol import history
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import read_events
from tideover.store.location import open_store

SHARES = (0.5, 0.9, 1.0)
USAGE_COLUMNS = (*CORE_USES, "stolen", "disk", "MB/s sent")
STORE_NAME = "store"


class RecordedRun:
    """`steps` has the start and the end of each step, by the arrival of its first line."""

    def __init__(self, directory, step_pattern):
        self.recordings = {item.name: item for item in read_recordings(directory)}
        self.usages = {name: Usage(item) for name, item in self.recordings.items()}
        self.nodes = [item for item in self.recordings.values() if item.name != STORE_NAME]
        self.start_time = min(item.list_times("start")[0] for item in self.nodes)
        self.end_times = {item.name: item.marks[-1][0] for item in self.nodes}
        step_times = {}
        for time, line in sorted(line for item in self.nodes for line in item.lines):
            if match := re.search(step_pattern, line):
                step_times.setdefault(int(match[1]), time)
        self.steps = list(itertools.pairwise(step_times.values()))

    @property
    def wall_seconds(self):
        return max(self.end_times.values()) - self.start_time

    def sum_usage(self, name, windows):
        total = Counter()
        for window in windows:
            total.update(self.usages[name].sum_between(*window))
        return total

    def describe_usage(self, names, windows):
        """Return the cells for the shares of the cores' time, the disk and the link."""
        total, seconds = Counter(), sum(end - start for start, end in windows)
        if seconds < SAMPLE_SECONDS:
            return [""] * len(USAGE_COLUMNS)
        for name in names:
            total.update(self.sum_usage(name, windows))
        core_seconds = seconds * sum(self.usages[name].core_count for name in names)
        return [
            *(f"{max(0, total[use]) / core_seconds:.0%}" for use in CORE_USES),
            f"{total['steal_seconds'] / core_seconds:.0%}",
            f"{total['disk_seconds'] / seconds / len(names):.0%}",
            f"{total['sent_bytes'] / seconds / len(names) / 1e6:.0f}",
        ]

    def list_outer_spans(self):
        if self.steps:
            first_times = dict.fromkeys(self.end_times, self.steps[0][0])
            yield Span("start, to the first step", self.start_time, first_times)
            yield Span("finish, from the last step", self.steps[-1][1], self.end_times)


def merge_windows(windows):
    merged = []
    for start, end in windows:
        merged.append((merged.pop()[0] if merged and merged[-1][1] == start else start, end))
    return merged


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def format_quantiles(values, shares=SHARES):
    return [f"{value:.3g}" for value in np.quantile(values, shares, method="inverted_cdf")]


class Report:
    def __init__(self, options):
        self.probes = {probe.name: probe for probe in read_probes(options.probes)}
        self.job = RecordedRun(options.recordings, options.step_line)
        self.reference = options.reference and RecordedRun(options.reference, options.step_line)
        store = open_store(options.store, options.job)
        records = CommitLog(store).read_all()
        self.ranks_per_node = records[0].job.group_size
        commits = filter(None, (record.newest_commit for record in records))
        group_bytes = {commit.checkpoint_id: commit.group_bytes for commit in commits}
        self.state_bytes = max(map(np.median, group_bytes.values()), default=0)
        self.history = JobHistory(read_events(store), group_bytes)
        self.spans = sorted(self.list_spans(), key=lambda span: span.start_time)

    def list_spans(self):
        job, events = self.job, self.history
        node_ids = {e.node_id for e in events.select(history.Resumed, step=0)}
        starts = [e for e in events.select(history.NodeStarted) if e.node_id in node_ids]
        if starts:
            yield Span("start, the agents", job.start_time, map_times(starts))
        yield from job.list_outer_spans()
        yield from events.list_checkpoint_spans()
        yield from events.list_takeover_spans()
        loss_times = [time for item in job.nodes for time in item.list_times("loss")]
        yield from events.list_recovery_spans(loss_times)

    def get_median_rate(self, field):
        return float(np.median([getattr(probe, field) for probe in self.probes.values()]))

    def list_undisturbed_steps(self):
        """A rollback's repeated steps print nothing, so they lie within one disturbed step."""
        spans = [span for span in self.spans if not span.phase.startswith("finish")]
        windows = [(span.start_time, max(span.end_times.values())) for span in spans]
        return [(a, b) for a, b in self.job.steps if all(b < c or d < a for c, d in windows)]

    def compute_limit(self, span):
        """Return the seconds that the median machine's hardware needs for the span's bytes."""
        if not (byte_counts := list(span.byte_counts.values())):
            return None
        if span.phase == "flush":
            return sum(byte_counts) / self.get_median_rate("link_rate")
        field = "copy_rate" if span.phase == "capture" else "link_rate"
        return np.median(byte_counts) / self.get_median_rate(field)

    def describe_last(self, span):
        """Compare the last machine with the median one."""
        name, window = span.last_name, [(span.start_time, max(span.end_times.values()))]
        if span.compute_seconds(1.0) - span.compute_seconds(0.5) < 0.02:
            return "all at once"
        facts = [name]
        if name in span.byte_counts:
            ratio = span.byte_counts[name] / np.median(list(span.byte_counts.values()))
            facts.append(f"bytes x{ratio:.2f}")
        if probe := self.probes.get(name):
            facts.append(f"memory x{probe.copy_rate / self.get_median_rate('copy_rate'):.2f}")
        for label, other in (("link", name), ("source's link", span.peers.get(name))):
            if probe := self.probes.get(other):
                facts.append(f"{label} x{probe.link_rate / self.get_median_rate('link_rate'):.2f}")
        if name in self.job.usages:
            usage = self.job.sum_usage(name, window)
            facts.append(f"received {usage['received_bytes'] / 1e6:.0f} MB")
            facts.append(f"runtime {usage['runtime']:.1f} s, stolen {usage['steal_seconds']:.1f} s")
        leaders = self.history.select(history.CoordinatorStarted)
        leaders = [get_machine_name(e.node_id) for e in leaders if e.time <= window[0][1]]
        return "; ".join(facts + ["the coordinator"] * (leaders[-1:] == [name]))

    def print_hardware(self):
        probes, shares = self.probes.values(), (0, 0.1, 0.5, 1)
        rows = [
            [label, *np.quantile([getattr(p, field) / 1e6 for p in probes], shares).astype(int)]
            for label, field in (
                ("Memory copy", "copy_rate"),
                ("Link", "link_rate"),
                ("Disk", "disk_rate"),
            )
        ]
        print_table(["MB/s", "Slowest", "10%", "Median", "Fastest"], rows)

    def print_steps(self):
        """A step cannot end before the slowest machine has computed it, and sent its messages."""
        rows = []
        runs = [("tideover", self.job, self.list_undisturbed_steps())]
        runs += [("reference", self.reference, self.reference.steps)] if self.reference else []
        for label, run, steps in runs:
            if not steps:
                continue
            windows = merge_windows(steps)
            usages = {item.name: run.sum_usage(item.name, windows) for item in run.nodes}
            median_seconds = np.median([usage["model"] for usage in usages.values()])
            usages = {key: u for key, u in usages.items() if u["model"] > median_seconds / 2}
            divisor = len(steps) * self.ranks_per_node
            computing = {name: usage["model"] / divisor for name, usage in usages.items()}
            sent_bytes = np.median([usage["sent_bytes"] for usage in usages.values()]) / len(steps)
            rows.append(
                [
                    *(label, f"{run.wall_seconds:.1f}", f"{len(steps)} of {len(run.steps)}"),
                    f"{np.mean(np.diff(steps)):.3f}",
                    *format_quantiles(list(computing.values())),
                    max(computing, key=computing.get),
                    f"{sent_bytes / self.get_median_rate('link_rate'):.3f}",
                    *run.describe_usage(list(usages), windows),
                ]
            )
        header = ["Run", "Wall time", "Undisturbed steps", "Mean step", "Computing: 50%", "90%"]
        header += ["Last", "Last machine", "Link's time", *USAGE_COLUMNS]
        print_table(header, rows)

    def print_spans(self):
        rows = []
        for span in self.spans:
            names = [name for name in span.end_times if name in self.job.usages]
            window = (span.start_time, span.start_time + span.compute_seconds(0.9))
            limit = self.compute_limit(span)
            rows.append(
                [
                    f"{span.start_time - self.job.start_time:.1f}",
                    f"{span.phase} {span.label}".strip(),
                    f"{np.median(list(span.byte_counts.values())) / 1e6:.0f}" if limit else "",
                    f"{limit:.3g}" if limit else "",
                    *(f"{span.compute_seconds(share):.2f}" for share in SHARES),
                    *self.job.describe_usage(names, [window]),
                    self.describe_last(span),
                ]
            )
        header = ["At", "Phase", "MB", "Limit", "50%", "90%", "Last", *USAGE_COLUMNS]
        print_table([*header, "The last machine, over the median"], rows)

    def print_requests(self):
        seconds = self.history.list_request_seconds(self.state_bytes / 2)
        seconds["a step"] = np.diff(self.job.steps).ravel()
        if self.reference:
            seconds["a step of the reference"] = np.diff(self.reference.steps).ravel()
        rows = [
            [kind, len(values), *format_quantiles(values, (0.5, 0.99))]
            for kind, values in seconds.items()
            if len(values)
        ]
        trips = np.median([probe.round_trip_seconds for probe in self.probes.values()], axis=0)
        rows.append(["a round trip of the probe", "", *(f"{value:.3g}" for value in trips)])
        print_table(["Request", "Count", "Median", "Slowest 1%"], rows)

    def print_memory(self):
        peaks = [max(sample.used_bytes for sample in item.samples) for item in self.job.nodes]
        print(
            f"State per node: {self.state_bytes / 1e9:.2f} GB. A machine's peak memory: "
            f"{np.median(peaks) / 1e9:.2f} GB, and at most {max(peaks) / 1e9:.2f} GB."
        )


def print_report(options):
    report = Report(options)
    report.print_hardware()
    report.print_steps()
    report.print_spans()
    report.print_requests()
    report.print_memory()
