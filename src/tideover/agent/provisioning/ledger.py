"""The machines that were requested and not yet released, shared by successive coordinators.

Ordering: a machine is in a durable version of the ledger before its request command starts, and
leaves it only after its release command has succeeded. Each version is created if absent, so two
coordinators cannot both use the same room below the node limit.
"""

from pathlib import PurePosixPath
from typing import Literal

import msgspec

from tideover.errors import CorruptDataError
from tideover.store.base import Store

MachineState = Literal["requested", "joined", "warned", "absent", "releasing"]


class Machine(msgspec.Struct, frozen=True, omit_defaults=True):
    """One request. Times are in seconds since the Unix epoch, and affect only timeouts.

    Attributes:
        since: When `state` began; for "releasing", when the next attempt is due.
        failure_count: Of its release command.
        is_unconfirmed: The success of its request command is not recorded yet.
    """

    state: MachineState
    since: float
    is_fallback: bool = False
    failure_count: int = 0
    is_unconfirmed: bool = False


class Ledger(msgspec.Struct, frozen=True):
    """One version.

    Attributes:
        machines: By name, which is the `--node-id` of the machine's agent.
        failure_count: Rounds of failed requests since a machine last joined.
        retry_at: No request is made before this time.
        shortage_since: Since when the usable nodes have been fewer than `--nodes`.
        surplus_since: Since when they have been more than `--nodes` plus `--spares`.
        final_release_index: The record of the last outcome after which a node has taken over the
            release of all machines from the coordinator.
    """

    machines: dict[str, Machine] = msgspec.field(default_factory=dict)
    failure_count: int = 0
    retry_at: float = 0.0
    shortage_since: float | None = None
    surplus_since: float | None = None
    final_release_index: int | None = None


class LedgerStore:
    """Compare-and-swap on the ledger. Methods block, and may be repeated after a `StoreError`."""

    def __init__(self, store: Store, job_id: str) -> None:
        self._store, self._prefix = store, f"provisioning/{job_id}"

    def read(self) -> tuple[int, Ledger]:
        """Return the newest version's number and content."""
        while keys := self._store.list_keys(self._prefix):
            # An empty object was superseded after the listing.
            data = self._store.get(keys[-1])
            if data or self._store.list_keys(self._prefix) == keys:
                try:
                    ledger = msgspec.json.decode(data or b"", type=Ledger)
                except msgspec.DecodeError as error:
                    raise CorruptDataError(f"{keys[-1]} is not a valid ledger: {error}") from error
                return int(PurePosixPath(keys[-1]).stem), ledger
        return 0, Ledger()

    def replace(self, version: int, ledger: Ledger) -> bool:
        """Write the successor of `version`. Return False if another writer has done so."""
        data = msgspec.json.encode(ledger)
        if self._store.create(self._get_key(version + 1), data) != data:
            return False
        if version:  # The key must stay, so that a stale writer collides.
            self._store.put(self._get_key(version), b"")
        return True

    def _get_key(self, version: int) -> str:
        return f"{self._prefix}/{version:010d}.json"
