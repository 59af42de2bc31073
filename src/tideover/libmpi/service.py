"""MPI for the ranks of one group, as the supervisor sees it."""

from collections.abc import Collection, Sequence
from pathlib import Path

from tideover.libmpi.settings import MpiHost, MpiSettings, MpiStatus


class MpiService:
    """One for each incarnation. No method blocks. All ranks are world ranks."""

    def __init__(self, settings: MpiSettings, host: MpiHost) -> None:
        raise NotImplementedError

    def fileno(self) -> int:
        raise NotImplementedError

    def handle_events(self) -> None:
        raise NotImplementedError

    def install_client(self, command: Sequence[str], directory: Path) -> None:
        raise NotImplementedError

    def get_environment(self, rank: int) -> dict[str, str]:
        raise NotImplementedError

    def add_connection(self, rank: int, peer_rank: int, descriptor: int) -> None:
        """Take ownership of `descriptor`."""
        raise NotImplementedError

    def drop_connections(self, groups: Collection[int]) -> None:
        raise NotImplementedError

    def wake_ranks(self) -> None:
        raise NotImplementedError

    def get_status(self) -> MpiStatus:
        raise NotImplementedError

    def park(self) -> None:
        raise NotImplementedError

    def is_parked(self) -> bool:
        raise NotImplementedError

    def save(self) -> bytes:
        raise NotImplementedError

    def unpark(self) -> None:
        raise NotImplementedError

    def restore(self, data: bytes) -> None:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError
