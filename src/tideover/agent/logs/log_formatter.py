"""Turns the records of the ranks' logs into labelled lines."""

from datetime import UTC, datetime

from tideover.agent.logs.lines import LineFilter
from tideover.store.rank_logs import RERUN_MARKER_PREFIX, ErrorText, LogRecord, OutputLines

# A progress bar may never end its line.
MAX_PARTIAL_LINE_BYTES = 1 << 16


class LogFormatter:
    """Without `shows_repeats`, a line of standard output appears once, as under `tideover run`."""

    def __init__(self, *, shows_repeats: bool, shows_times: bool = False) -> None:
        self._shows_times, self._time_label = shows_times, b""
        self._filter = None if shows_repeats else LineFilter(is_live=False)
        self._partial_lines: dict[int, bytes] = {}
        self._rerun_markers: set[str] = set()

    def format_record(self, record: LogRecord) -> bytes:
        """Return the lines that `record` completes."""
        if self._shows_times:
            time = datetime.fromtimestamp(record.time, UTC)
            self._time_label = f"{time:%Y-%m-%dT%H:%M:%S.%f}Z ".encode()
        if isinstance(record, OutputLines):
            lines = self._filter.filter(record) if self._filter else record.lines
            lines = [line.removesuffix(b"\n") for line in lines]
            return self._label_lines(b"[rank %d] " % record.rank, lines)
        if isinstance(record, ErrorText):
            lines = (self._partial_lines.pop(record.rank, b"") + record.text).split(b"\n")
            if len(lines[-1]) < MAX_PARTIAL_LINE_BYTES and (partial_line := lines.pop()):
                self._partial_lines[record.rank] = partial_line
            return self._label_errors(record.rank, lines)
        if record.text.startswith(RERUN_MARKER_PREFIX):
            # The program may have changed. Each node writes the marker, and the first one counts.
            if self._filter and record.text not in self._rerun_markers:
                self._rerun_markers.add(record.text)
                self._filter = LineFilter(is_live=False)
            return b""
        lines = record.text.encode().splitlines()
        return self.format_partial_lines() + self._label_lines(b"[tideover] ", lines)

    def format_gaps(self) -> bytes:
        """Name the lines that a node has not stored before its loss, or not yet."""
        gaps = self._filter.iterate_gaps() if self._filter else ()
        lines = [b"the store lacks %d line(s) of rank %d" % (count, rank) for rank, count in gaps]
        return self._label_lines(b"[tideover] ", lines)

    def format_partial_lines(self) -> bytes:
        """End and return the unfinished lines of standard error."""
        partial_lines, self._partial_lines = self._partial_lines, {}
        return b"".join(self._label_errors(rank, [line]) for rank, line in partial_lines.items())

    def _label_errors(self, rank: int, lines: list[bytes]) -> bytes:
        return self._label_lines(b"[rank %d stderr] " % rank, lines)

    def _label_lines(self, label: bytes, lines: list[bytes]) -> bytes:
        label = self._time_label + label
        return label + (b"\n" + label).join(lines) + b"\n" if lines else b""
