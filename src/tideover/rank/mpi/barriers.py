"""Lets a barrier of all ranks carry the runtime's announcements."""

from typing import Protocol

# Only those of the lowest ranks arrive, so that the size does not grow with the job.
MAX_ANNOUNCEMENT_COUNT = 16


class BarrierExchange(Protocol):
    """Is called around each barrier, also in a replay."""

    def create_announcement(self) -> bytes:
        """Return this rank's announcement, which is usually empty."""

    def apply_announcements(self, announcements: list[bytes]) -> None:
        """Receive those that are not empty, in rank order."""


def join_announcements(left: list[bytes], right: list[bytes]) -> list[bytes]:
    return (left + right)[:MAX_ANNOUNCEMENT_COUNT]
