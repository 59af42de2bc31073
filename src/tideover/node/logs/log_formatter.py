"""Turns the records of the ranks' logs into labelled lines."""

from tideover.node.logs.lines import LineFilter
from tideover.node.supervisor_messages import LinesPrinted
from tideover.store.rank_logs import ErrorText, LogRecord, OutputLines

# A progress bar may never end its line.
MAX_PARTIAL_LINE_BYTES = 1 << 16


class LogFormatter:
    """Without `shows_repeats`, a line of standard output appears once, as under `tideover run`."""

    def __init__(self, *, shows_repeats: bool) -> None:
        self._filter = None if shows_repeats else LineFilter(is_live=False)
        self._partial_lines: dict[int, bytes] = {}

    def format_record(self, record: LogRecord) -> bytes:
        """Return the lines that `record` completes."""
        if isinstance(record, OutputLines):
            printed = LinesPrinted(record.rank, record.step, record.first_index, record.lines)
            lines = self._filter.filter(printed) if self._filter else record.lines
            return _label_lines(b"[rank %d] " % record.rank, lines)
        if isinstance(record, ErrorText):
            lines = (self._partial_lines.pop(record.rank, b"") + record.text).split(b"\n")
            if len(lines[-1]) < MAX_PARTIAL_LINE_BYTES and (partial_line := lines.pop()):
                self._partial_lines[record.rank] = partial_line
            return _label_errors(record.rank, lines)
        lines = record.text.encode().splitlines()
        return self.format_partial_lines() + _label_lines(b"[tideover] ", lines)

    def format_partial_lines(self) -> bytes:
        """End and return the unfinished lines of standard error."""
        partial_lines, self._partial_lines = self._partial_lines, {}
        return b"".join(_label_errors(rank, [line]) for rank, line in partial_lines.items())


def _label_errors(rank: int, lines: list[bytes]) -> bytes:
    return _label_lines(b"[rank %d stderr] " % rank, lines)


def _label_lines(label: bytes, lines: list[bytes]) -> bytes:
    return label + (b"\n" + label).join(lines) + b"\n" if lines else b""
