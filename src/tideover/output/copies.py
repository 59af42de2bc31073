"""Finds out, while the job runs, whether a rank's file equals the one that another rank publishes.

Publishers lag by any number of checkpoints, so only contents of the same checkpoint can differ. The
rank asks for the owner's through the owner's receipt log.
"""

from collections.abc import Iterable

import xxhash

from tideover.output.claims import Claim, create_conflict_error
from tideover.output.receipts import ReceiptLog
from tideover.store.base import Bytes

# Ranks may write the same contents in different steps, but not differ in this many checkpoints.
MAX_UNMATCHED_COUNT = 4


def compute_contents_digest(parts: Iterable[Bytes]) -> str:
    """Hash a file, whatever its chunk boundaries."""
    hasher = xxhash.xxh3_128()
    for part in parts:
        hasher.update(part)
    return hasher.hexdigest()


class CopyComparison:
    """The contents that `rank` and the rank of `claim` have had at `path`."""

    def __init__(self, path: str, rank: int, claim: Claim) -> None:
        self._path = path
        self._rank = rank
        self._claim = claim
        self._versions: set[str] = set()
        # By checkpoint id.
        self._digests: dict[str, str] = {}
        self._owner_digests: dict[str, str] = {}

    def has_common_version(self, version: str, owner_log: ReceiptLog) -> bool:
        """Add a version of the rank. Return whether the owner has announced one of them."""
        self._versions.add(version)
        owner_versions = {self._claim.version, *owner_log.announced_versions.get(self._path, ())}
        return not self._versions.isdisjoint(owner_versions)

    def has_common_digest(self, checkpoint_id: str, digest: str, owner_log: ReceiptLog) -> bool:
        """Like `has_common_version`, for the owner's answers. A conflict is a `ProgramError`."""
        self._digests[checkpoint_id] = digest
        self._owner_digests |= owner_log.answers.get(self._path, {})
        if not set(self._digests.values()).isdisjoint(self._owner_digests.values()):
            return True
        if len(self._digests.keys() & self._owner_digests.keys()) >= MAX_UNMATCHED_COUNT:
            raise create_conflict_error(self._path, self._rank, self._claim.rank)
        return False
