"""Pauses the links of one instance's ranks and file server, while other groups move."""

import asyncio
import contextlib
from collections.abc import Callable

from tideover.agent.context import NodeContext
from tideover.agent.files.service import FileService
from tideover.protocol import events, instructions
from tideover.supervisor import messages

# A file call may wait for a page that a paused request has locked on another node.
FILE_TIMEOUT_SECONDS = 1.0


class LinkPause:
    """The ranks pause first, since they may need the file server to leave the engine."""

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        files: FileService,
        send: Callable[[messages.Message], None],
    ) -> None:
        self._context, self._instance_id = context, instance_id
        self._files, self._send = files, send
        self._cut_id: str | None = None
        self._report: messages.LinksPaused | None = None
        self._file_task: asyncio.Task[None] | None = None
        self._are_files_paused = False

    @property
    def is_active(self) -> bool:
        return self._cut_id is not None

    @property
    def is_awaited(self) -> bool:
        """Whether the supervisor owes its first answer."""
        return self.is_active and self._report is None

    def start(self, instruction: instructions.PauseLinks) -> None:
        self.end()
        self._cut_id = instruction.cut_id
        self._send(messages.PauseLinks(instruction.cut_id, instruction.groups))

    def end(self) -> None:
        """Any new routes have been applied."""
        if self._file_task is not None:
            self._file_task.cancel()
            self._files.resume_requests()
        if self.is_active:
            self._send(messages.ResumeLinks())
        self._cut_id = self._report = self._file_task = None
        self._are_files_paused = False

    def handle_report(self, report: messages.LinksPaused) -> None:
        """Pass it on once the file server is paused too."""
        if report.cut_id != self._cut_id:
            return
        self._report = report
        if self._are_files_paused or report.obstacle is not None:
            self._submit_report(report.obstacle)
        elif self._file_task is None:
            self._file_task = self._context.tasks.start(self._pause_files())

    async def _pause_files(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FILE_TIMEOUT_SECONDS):
                await self._files.pause_requests()
            self._are_files_paused = True
        self._submit_report(None if self._are_files_paused else "a file call did not end")

    def _submit_report(self, obstacle: str | None) -> None:
        assert self._report is not None
        cut_id, byte_balance = self._report.cut_id, self._report.byte_balance
        self._context.submit(events.LinksPaused(self._instance_id, cut_id, byte_balance, obstacle))
