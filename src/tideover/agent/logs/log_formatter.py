"""Turns the records of the ranks' logs into labelled lines."""

from collections import deque
from dataclasses import dataclass, field

from tideover.agent.logs.lines import LineFilter
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.store.rank_logs import RERUN_MARKER_PREFIX, ErrorText, LogRecord, OutputLines

# A progress bar may never end its line.
MAX_PARTIAL_LINE_BYTES = 1 << 16
MAX_COMPARED_LINE_COUNT = 1000
_FAILURE_MARKER_PREFIX = "the job failed"


@dataclass
class _NewestStep:
    """The (index, hash) of the last lines of the highest step in which a rank has printed."""

    step: int
    lines: deque[tuple[int, int]] = field(
        default_factory=lambda: deque(maxlen=MAX_COMPARED_LINE_COUNT)
    )
    has_failed: bool = False


class LogFormatter:
    """Without `shows_repeats`, a line of standard output appears once, as under `tideover run`."""

    def __init__(self, *, shows_repeats: bool) -> None:
        self._filter = None if shows_repeats else LineFilter(is_live=False)
        self._partial_lines: dict[int, bytes] = {}
        self._newest_steps: dict[int, _NewestStep] = {}
        self._rerun_markers: set[str] = set()

    def format_record(self, record: LogRecord) -> bytes:
        """Return the lines that `record` completes."""
        if isinstance(record, OutputLines):
            lines = self._select_lines(record, self._filter) if self._filter else record.lines
            return _label_lines(b"[rank %d] " % record.rank, lines)
        if isinstance(record, ErrorText):
            lines = (self._partial_lines.pop(record.rank, b"") + record.text).split(b"\n")
            if len(lines[-1]) < MAX_PARTIAL_LINE_BYTES and (partial_line := lines.pop()):
                self._partial_lines[record.rank] = partial_line
            return _label_errors(record.rank, lines)
        if record.text.startswith(RERUN_MARKER_PREFIX):
            # The program may have changed. Each node writes the marker, and the first one counts.
            if self._filter and record.text not in self._rerun_markers:
                self._rerun_markers.add(record.text)
                self._filter, self._newest_steps = LineFilter(is_live=False), {}
            return b""
        if record.text.startswith(_FAILURE_MARKER_PREFIX):
            for newest in self._newest_steps.values():
                newest.has_failed = True
        lines = record.text.encode().splitlines()
        return self.format_partial_lines() + _label_lines(b"[tideover] ", lines)

    def _select_lines(self, record: OutputLines, line_filter: LineFilter) -> list[bytes]:
        """After a resume, a step that failed can print another text at the same index."""
        printed = LinesPrinted(record.rank, record.step, record.first_index, record.lines)
        lines, newest = line_filter.filter(printed), self._newest_steps.get(record.rank)
        if newest is None or newest.step < record.step:
            newest = self._newest_steps[record.rank] = _NewestStep(record.step)
        if newest.step == record.step:
            keys = list(enumerate(map(hash, record.lines), record.first_index))
            if newest.has_failed:
                shown_keys = set(newest.lines)
                pairs = zip(keys, record.lines, strict=True)
                lines = [line for key, line in pairs if key not in shown_keys]
            newest.lines.extend(keys)
        return lines

    def format_partial_lines(self) -> bytes:
        """End and return the unfinished lines of standard error."""
        partial_lines, self._partial_lines = self._partial_lines, {}
        return b"".join(_label_errors(rank, [line]) for rank, line in partial_lines.items())


def _label_errors(rank: int, lines: list[bytes]) -> bytes:
    return _label_lines(b"[rank %d stderr] " % rank, lines)


def _label_lines(label: bytes, lines: list[bytes]) -> bytes:
    return label + (b"\n" + label).join(lines) + b"\n" if lines else b""
