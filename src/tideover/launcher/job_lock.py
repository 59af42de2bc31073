"""Allows one launcher per job.

On one machine, an abstract socket name excludes the others at once, whatever their environment.
A lease in the store excludes those on other machines, in other network namespaces, or with another
address of the same S3 service.
"""

import contextlib
import errno
import hashlib
import os
import secrets
import socket
import threading
import time
from collections.abc import Iterator

from tideover.errors import ConfigurationError, TideoverError
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.location import is_directory_location, read_service_endpoint
from tideover.store.slots import get_slot_key, read_last_slot
from tideover.support import procfs
from tideover.support.ticks import get_tick_delay

RENEWAL_SECONDS = 2.0
LEASE_SECONDS = 10.0
_RELEASED = b""


class JobRunningError(ConfigurationError):
    """Another process runs or deletes the job."""


class JobLock:
    """The lock on this machine, which its holder extends to the store once the job exists.

    Attributes:
        is_lost: Another process has taken the lease, or deleted the job, in the meantime.
    """

    def __init__(self, scope: str, running_error: ConfigurationError) -> None:
        self.is_lost = False
        self._scope = scope.encode()
        self._running_error = running_error
        self._is_ending = threading.Event()
        self._renewer: threading.Thread | None = None

    def take_lease(self, store: Store) -> str | None:
        """Return the key of a lease that lasts `LEASE_SECONDS`, or None if there is no job.

        Raises:
            ConfigurationError: Another launcher is alive.
        """
        job = CommitLog(store, accepts_deleted=True).read_job()
        if job is None:
            return None
        prefix = get_lease_prefix(job.job_id)
        index, holder = read_last_slot(store, prefix)
        deadline = time.monotonic() + LEASE_SECONDS
        # A holder with the same scope has lost the lock on this machine, so it has exited.
        while holder and not holder.startswith(self._scope) and time.monotonic() < deadline:
            time.sleep(RENEWAL_SECONDS / 8)
            if read_last_slot(store, prefix) != (index, holder):
                raise self._running_error
        key, value = get_slot_key(prefix, index + 1), self._create_value()
        if store.create(key, value) != value:
            raise self._running_error
        return key

    def has_killed_predecessor(self, store: Store) -> bool:
        """Return whether the lease's last holder was on this machine and did not release it."""
        job = CommitLog(store).read_job()
        holder = read_last_slot(store, get_lease_prefix(job.job_id))[1] if job else _RELEASED
        return holder.startswith(self._scope)

    def hold_lease(self, store: Store) -> None:
        """Take the lease, and renew it until `release_lease`."""
        if key := self.take_lease(store):
            log = CommitLog(store, accepts_deleted=True)
            log.read_job()
            self.is_lost, self._is_ending = False, threading.Event()
            arguments = (store, log, key, self._is_ending)
            self._renewer = threading.Thread(target=self._renew, args=arguments, daemon=True)
            self._renewer.start()

    def release_lease(self) -> None:
        """Spare the next launcher its wait, unless the store is unavailable."""
        self._is_ending.set()
        if self._renewer:
            self._renewer.join(RENEWAL_SECONDS)

    def _renew(self, store: Store, log: CommitLog, key: str, end_event: threading.Event) -> None:
        prefix, _, index = key.rpartition("/")
        is_ending = False
        while not is_ending:
            is_ending = end_event.wait(get_tick_delay(RENEWAL_SECONDS))
            try:
                log.read_job()  # Raises if the job was deleted, whose prefix must stay empty.
                if store.get_size(get_slot_key(prefix, int(index) + 1)) is not None:
                    raise self._running_error
                store.put_hint(key, _RELEASED if is_ending else self._create_value())
            except ConfigurationError:
                self.is_lost |= not end_event.is_set()
                return
            except TideoverError:
                pass  # The next renewal may succeed.

    def _create_value(self) -> bytes:
        return self._scope + secrets.token_hex(8).encode()


def get_lease_prefix(job_id: str) -> str:
    """Return the directory of the slots with the job's leases."""
    return f"launchers/{job_id}"


@contextlib.contextmanager
def lock_job(store_location: str, job_name: str) -> Iterator[JobLock]:
    """Hold the job's lock on this machine. The kernel releases it if the process dies."""
    if is_directory_location(store_location):
        store_location = os.path.realpath(os.path.expanduser(store_location))
    name = f"{os.geteuid()} {store_location.rstrip('/')}/{job_name}"
    if endpoint := read_service_endpoint(store_location):
        name += f" {endpoint.rstrip('/')}"
    key = hashlib.sha256(os.fsencode(name)).hexdigest()
    running_error = create_running_error(store_location, job_name)
    with socket.socket(socket.AF_UNIX) as lock_socket:
        try:
            lock_socket.bind(f"\0tideover-{key}")
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            raise running_error from None
        boot_id = procfs.read_boot_id().decode().strip()
        lock = JobLock(f"{boot_id} {os.readlink('/proc/self/ns/net')} {key} ", running_error)
        try:
            yield lock
        finally:
            lock.release_lease()


def create_running_error(store_location: str, job_name: str) -> ConfigurationError:
    """Return the error for a second launcher."""
    return JobRunningError(
        f"the job {job_name!r} in {store_location} is already running; nothing was changed. "
        "Watch it with `tideover status`, or choose another --job."
    )
