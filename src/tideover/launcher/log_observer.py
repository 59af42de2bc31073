"""Writes what the ranks of a local cluster print to their logs, and prints each line once."""

from tideover.agent.logs.line_printer import LinePrinter
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.launcher.cluster import Cluster, Observer
from tideover.protocol import history

# An agent then keeps the text itself. Its ranks block while too much of that is unconfirmed.
WRITE_TIMEOUT_SECONDS = 1.0


class LogObserver(Observer):
    """The launcher writes for all nodes, so the loss of a node loses no line."""

    def __init__(self, recorder: LogRecorder, printer: LinePrinter) -> None:
        self._printer = printer
        self._recorder = recorder

    def handle_start(self, cluster: Cluster) -> None:
        cluster.start_task(self._recorder.run())

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self._recorder.handle_entry(entry)

    async def handle_lines(self, *batch: LinesPrinted) -> None:
        for lines in batch:
            self._printer.add_lines(lines)
            self._recorder.add_lines(lines)
        await self._printer.wait_for_room()

    async def write_text(self) -> bool:
        return await self._recorder.wait_for_write(WRITE_TIMEOUT_SECONDS)

    async def handle_error_text(self, text: ErrorTextPrinted) -> None:
        self._recorder.add_error_text(text)
