"""Checks the printed lines on standard output and in `tideover logs`."""

import signal
from collections import Counter

# A log's write interval and its retry delay are 1 s each. Two more seconds allow for the write.
MAX_UNWRITTEN_SECONDS = 4


def format_line(report):
    return f"rank {report['rank']} step {report['step']}"


def check_lines(record, reports):
    """Each line of `reports` is printed and logged once, but for what the manual exempts."""
    expected = Counter(format_line(report) for report in reports if report["step"] is not None)
    streams = [Counter(host["lines"]) for host in record.hosts]
    printed = sum(streams, Counter())
    if record.may_repeat_lines:
        printed = Counter(printed.keys())
    sources = {"standard output": printed, "logs": Counter(record.logged_lines)}
    if not record.has_separate_agents:
        sources |= {f"launcher {index}": stream for index, stream in enumerate(streams)}
    for source, lines in sources.items():
        if extra := lines - expected:
            yield f"lines: {source} has {extra.total()} extra lines, such as {next(iter(extra))}"
    for source in ("standard output", "logs"):
        missing = expected - sources[source]
        if source == "logs" and record.has_separate_agents:
            yield from check_unlogged_lines(record, missing.keys())
        elif missing:
            yield f"lines: {source} lacks {missing.total()} lines, such as {next(iter(missing))}"


def check_unlogged_lines(record, missing_lines):
    """Each agent that printed one of `missing_lines` was killed soon after it."""
    printer_counts = Counter(line for host in record.hosts for line in set(host["lines"]))
    for index, host in enumerate(record.hosts):
        lines = host["lines"]
        first_line = next((line for line in lines if line in missing_lines), None)
        if first_line is None:
            continue
        subject = f"lines: logs lacks {first_line!r} of agent {index}"
        later_lines = lines[lines.index(first_line) :]
        if any(line not in missing_lines and printer_counts[line] == 1 for line in later_lines):
            yield f"{subject}, but has a later line that no other agent printed"
        if host["exit_code"] != -signal.SIGKILL:
            yield f"{subject}, which exited with {host['exit_code']}"
            continue
        times = [
            item["time"] for item in record.reports.values() if format_line(item) == first_line
        ]
        start_time = max((time for time in times if time < host["end"]), default=host["end"])
        paused_seconds = sum(max(0, end - max(start, start_time)) for start, end in host["pauses"])
        if (seconds := host["end"] - start_time - paused_seconds) > MAX_UNWRITTEN_SECONDS:
            yield f"{subject}, which ran for {seconds:.1f} s after it"
