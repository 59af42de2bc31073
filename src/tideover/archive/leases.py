"""Leases on the tasks of an import. They only prevent wasted work, so two holders are harmless."""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from tideover.errors import StoreError
from tideover.store.base import Store
from tideover.store.heartbeats import IMPORT_LEASE_DIRECTORY

MAX_POLL_SECONDS = 1.0


class Leases:
    """A task is taken over when its lease has not changed for `lease_seconds`."""

    def __init__(
        self,
        store: Store,
        name: str,
        lease_seconds: float,
        check_interruption: Callable[[], None],
        directory: str = IMPORT_LEASE_DIRECTORY,
    ) -> None:
        self._store = store
        self._directory, self._prefix = directory, f"{directory}/{name}"
        self._lease_seconds = lease_seconds
        self._check_interruption = check_interruption

    def select_free_tasks(self, tasks: Iterable[int]) -> list[int]:
        """Return the `tasks` that never had a lease."""
        keys = set(self._store.list_keys(self._prefix))
        return [task for task in tasks if self._get_key(task) not in keys]

    def acquire(
        self, task: int | str, is_done: Callable[[], bool], *, may_wait: bool = True
    ) -> bool:
        """Return whether to do the task. `may_wait` waits while another process renews it."""
        key, value = self._get_key(task), secrets.token_hex().encode()
        held_value, renewed_at = self._store.create(key, value), time.monotonic()
        while not is_done():
            self._check_interruption()
            if held_value == value:
                return True
            current_value = self._store.get(key)
            if current_value is None or not may_wait:
                break
            if current_value != held_value:
                held_value, renewed_at = current_value, time.monotonic()
            elif time.monotonic() - renewed_at >= self._lease_seconds:
                self.renew(task)
                return True
            time.sleep(min(MAX_POLL_SECONDS, self._lease_seconds / 5))
        return False

    def renew(self, task: int | str) -> None:
        """Show that this process still works on the task."""
        self._store.put(self._get_key(task), secrets.token_hex().encode())

    @contextlib.contextmanager
    def show_activity(self, period_seconds: float) -> Iterator[None]:
        """Keep a deletion from taking a slow transfer for silence. No lease is renewed by this."""

        def write_periodically() -> None:
            while not has_ended.wait(period_seconds):
                with contextlib.suppress(StoreError):
                    self.renew("activity")

        has_ended = threading.Event()
        thread = threading.Thread(target=write_periodically, daemon=True)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    def delete_all(self) -> None:
        """Also delete the leases of earlier attempts, which imported other checkpoints."""
        self._store.delete_prefix(self._directory)

    def _get_key(self, task: int | str) -> str:
        return f"{self._prefix}/{task}"
