"""Keeps the communicators outside the state consistent with a restored checkpoint.

A communicator in the state is restored as a value. One that a later step created and left in a
variable outside the state exists only in the processes that ran that step. A program with such a
cache repeats the call in a replacement, where no peer joins it. So each piece lists the calls whose
communicators were alive, and the replacement answers the repeated call from that list. Where a call
could as well be a new one, all ranks are relaunched, and then they all make it together.
A communicator outside the state that is in no cache stops the job at the next checkpoint.
See journal/communicators-across-steps.md.
"""

import gc
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Protocol
from weakref import WeakValueDictionary

import msgspec
import xxhash

from tideover.errors import ProgramError
from tideover.rank.mpi.caches import CallStack, is_cache_fill
from tideover.rank.mpi.setup_objects import ObjectKey, SetupObjects
from tideover.transport.members import EncodedMembers

_ADVICE = "Keep it in the state, or create it in set-up"


class RelaunchRequiredError(ProgramError):
    """The processes of the job may disagree on which communicators exist."""


class Creation(msgspec.Struct):
    """One rank's call that created a communicator.

    Attributes:
        site: The program's line that made the call.
        call_digest: Covers the parent communicator, the call's name and its arguments.
        members: Empty if the call gave this rank a null communicator.
        parent: The creation of the parent, if the same step made it. A repeated call repeats it.
        is_reused: The communicator, or one derived from it, was used in a later step.
        is_lost: A relaunch has ended every process that had the communicator.
        key_digest: Covers the key under which the program caches the result, or is 0 if unknown.
    """

    site: str
    call_digest: int
    step: int
    context: int
    members: EncodedMembers
    parent: "Creation | None"
    is_reused: bool = False
    is_in_state: bool = False
    is_lost: bool = False
    key_digest: int = 0

    def list_lineage(self) -> Iterator["Creation"]:
        creation: Creation | None = self
        while creation is not None:
            yield creation
            creation = creation.parent

    def record_use(self) -> None:
        for creation in self.list_lineage():
            creation.is_reused = True

    def describe(self) -> str:
        return f"the communicator that step {max(self.step, 0)} created at {self.site}"


class TrackedComm(Protocol):
    """What the registry needs of a communicator."""

    _creation: Creation | None
    _call_stack: CallStack  # Empty unless a step after step 0 created it in this process.
    _is_freed: bool
    _is_invalid: bool

    def _detect_next_use(self) -> None: ...

    def _restore_validity(self, is_freed: bool) -> None: ...

    def _invalidate(self, message: str) -> None: ...


class _Table(msgspec.Struct):
    """What a piece records.

    Attributes:
        site_counts: The number of calls ever made at each site.
        setup_digest: Equal in programs whose set-up and step 0 create as many MPI objects.
    """

    job_id: str
    launch_id: str
    site_counts: dict[str, int]
    live: list[Creation]
    freed_contexts: list[int]
    freed_object_keys: list[ObjectKey] = []
    setup_digest: int = 0


class CreationRegistry:
    """The created communicators of one process."""

    def __init__(self) -> None:
        self._comms: WeakValueDictionary[int, TrackedComm] = WeakValueDictionary()
        # Those of later steps whose next use is still of interest.
        self._watched_comms: WeakValueDictionary[int, TrackedComm] = WeakValueDictionary()
        self._has_step_work = False
        self._logged_contexts: list[int] | None = None
        self._context_index = 0
        self._site_counts: Counter[str] = Counter()
        self._setup_objects = SetupObjects()
        self._setup_digest = 0
        self._setup_table = b""  # The encoded table after step 0.
        self._table: _Table | None = None  # Set during a restore.
        # The following describe the last restore. A recurring site has made a communicator that
        # no longer exists, so it does not just fill a cache.
        self._missing: dict[int, Creation] = {}
        self._recurring_sites: set[str] = set()
        self._claim_steps: dict[tuple[str, int], int] = {}
        self._outside_description = ""

    def track(self, comm: TrackedComm) -> None:
        self._comms[id(comm)] = comm
        if comm._creation is not None and comm._creation.step > 0:
            self._watched_comms[id(comm)] = comm
            self._has_step_work = True

    def use_context_log(self, contexts: list[int] | None) -> None:
        """Give the next communicators `contexts`, and append those of further ones to it.

        A context depends on the step's earlier calls, which the replay of an import lacks.
        """
        self._logged_contexts, self._context_index = contexts, 0

    def log_context(self, context: int) -> int:
        """Return the context of a new communicator, for which its call has computed `context`."""
        if self._logged_contexts is None:
            return context
        if self._context_index == len(self._logged_contexts):
            self._logged_contexts.append(context)
        self._context_index += 1
        return self._logged_contexts[self._context_index - 1]

    def count_call(self, site: str) -> None:
        self._site_counts[site] += 1

    def claim(self, site: str, call_digest: int, key_digest: int, step: int) -> Creation | None:
        """Return the earlier call that this one repeats, or None if all ranks are making it."""
        key = site, call_digest
        # All ranks make a lost communicator again. Its parent may then have another context.
        at_site = [creation for creation in self._missing.values() if creation.site == site]
        for creation in at_site:
            if creation.is_lost:
                del self._missing[creation.context]
        matches = [item for item in at_site if item.call_digest == call_digest and not item.is_lost]
        is_recurring = site in self._recurring_sites
        if is_recurring and not any(creation.is_reused for creation in matches):
            for creation in matches:
                del self._missing[creation.context]
            return None
        if not matches and self._claim_steps.get(key) != step:
            return None
        is_certain = len(matches) == 1 and matches[0].key_digest in (0, key_digest)
        if not is_certain or is_recurring or not matches[0].is_reused:
            raise RelaunchRequiredError(
                f"the call at {site} may repeat one whose communicator the other ranks keep "
                f"outside the state. {_ADVICE}, so that the ranks need no relaunch"
            )
        self._claim_steps[key] = step
        return self._missing.pop(matches[0].context)

    def end_step(self, step: int) -> None:
        """Prepare to see the next step's uses."""
        if step == 0:
            self._finish_setup()
        if self._has_step_work:
            self._watch_uses()

    def describe_assigned_comm(self) -> str | None:
        """Describe a communicator that no replacement would create, if the program keeps one.

        Call this after the state was encoded, which marks the creations that it holds.
        """
        if self._find_assigned_creation() is not None:
            gc.collect()
        if (creation := self._find_assigned_creation()) is None:
            return None
        return (
            f"{creation.describe()} is kept outside the state. A replacement would not have it, "
            f"since it does not run that step. {_ADVICE}, free it in its step, or create it in a "
            "function with functools.cache"
        )

    def describe_outside_comms(self) -> str:
        """Return a note for an error message, which is empty for most programs."""
        return self._outside_description

    def save(self, job_id: str, launch_id: str) -> bytes:
        """Call this after the state was encoded, which marks the creations that it holds."""
        live = [*self._list_creations(is_freed=False), *self._missing.values()]
        self._describe_outside(live)
        freed_contexts = [creation.context for creation in self._list_creations(is_freed=True)]
        table = _Table(
            job_id=job_id,
            launch_id=launch_id,
            site_counts=self._site_counts,
            live=live,
            freed_contexts=freed_contexts,
            freed_object_keys=self._setup_objects.list_freed_keys(),
            setup_digest=self._setup_digest,
        )
        return msgspec.msgpack.encode(table)

    def begin_restore(self, saved: bytes, job_id: str) -> None:
        """Call this before the state is restored."""
        table = msgspec.msgpack.decode(saved, type=_Table) if saved else None
        if not self._setup_table:
            return  # A job of no steps has nothing to restore.
        if table is None or table.job_id != job_id:
            table = self._convert_imported_table(table)
        self._table = table
        self._setup_objects.restore(set(table.freed_object_keys))

    def find_restored(self, context: int) -> Creation | None:
        live = self._table.live if self._table else []
        return next((creation for creation in live if creation.context == context), None)

    def finish_restore(self, launch_id: str, step: int) -> None:
        """Give each communicator the validity that it had at the checkpoint of `step`."""
        table, self._table = self._table, None
        if table is None:
            return
        self._check_later_creations(step)
        live = {creation.context: creation for creation in table.live}
        held_contexts = set()
        for comm in list(self._comms.values()):
            if (creation := comm._creation) is None:
                continue
            if creation.context in live:
                comm._creation = live[creation.context]
                comm._restore_validity(is_freed=False)
                held_contexts.add(creation.context)
                self.track(comm)
            elif creation.context in table.freed_contexts:
                comm._restore_validity(is_freed=True)
            elif not comm._is_freed:
                comm._invalidate(
                    f"The program uses {creation.describe()}, which did not exist at the restored "
                    f"step {step}, so a step rebinds its variable outside the state. {_ADVICE}."
                )
        self._missing = {
            creation.context: creation
            for newest in table.live
            if newest.step > 0 and not newest.is_in_state and newest.context not in held_contexts
            for creation in newest.list_lineage()
            if creation.context not in held_contexts
        }
        self._site_counts = Counter(table.site_counts)
        if table.launch_id != launch_id:
            # All ranks will fill their caches again, which does not make those sites recurring.
            lost_sites = [item.site for item in self._missing.values() if not item.is_lost]
            self._site_counts -= Counter(lost_sites)
            for newest in self._missing.values():
                for creation in newest.list_lineage():
                    creation.is_lost = creation.context in self._missing
        present = [live[context] for context in live if context not in self._missing]
        present += (creation for creation in self._missing.values() if not creation.is_lost)
        self._recurring_sites = self._find_recurring_sites(present)
        self._claim_steps.clear()
        self._describe_outside(table.live)
        self._watch_uses()

    def _finish_setup(self) -> None:
        self._setup_objects.finish_setup()
        counts = (self._site_counts.total(), self._setup_objects.counts)
        self._setup_digest = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(counts))
        self._setup_table = self.save("", "")

    def _convert_imported_table(self, imported: _Table | None) -> _Table:
        """Return the table for another job's piece. Its later creations exist only in the state."""
        table = msgspec.msgpack.decode(self._setup_table, type=_Table)
        if imported is not None and imported.setup_digest == self._setup_digest:
            table.freed_object_keys = imported.freed_object_keys
            freed_contexts = set(imported.freed_contexts)
            table.live = [item for item in table.live if item.context not in freed_contexts]
            table.freed_contexts += freed_contexts
        return table

    def _watch_uses(self) -> None:
        for key, comm in list(self._watched_comms.items()):
            creation = comm._creation
            is_valid = not (comm._is_freed or comm._is_invalid)
            if creation and is_valid and not (creation.is_in_state or creation.is_reused):
                comm._detect_next_use()
            else:
                del self._watched_comms[key]
        self._has_step_work = bool(self._watched_comms)

    def _find_assigned_creation(self) -> Creation | None:
        recurring_sites = self._find_recurring_sites(self._list_creations(is_freed=False))
        for comm in list(self._comms.values()):
            creation = comm._creation
            if creation is None or creation.is_in_state or comm._is_freed or comm._is_invalid:
                continue
            # A line that replaces its communicator before any later use only makes temporaries.
            is_kept = creation.is_reused or creation.site not in recurring_sites
            if is_kept and comm._call_stack and not is_cache_fill(comm._call_stack):
                return creation
        return None

    def _check_later_creations(self, step: int) -> None:
        """A cache that an abandoned step filled is empty in a replacement, which would hang."""
        if all(creation.step < step for creation in self._list_creations(is_freed=False)):
            return
        gc.collect()
        held = self._list_creations(is_freed=False)
        recurring_sites = self._find_recurring_sites(held)
        for creation in held:
            is_cached = creation.is_reused or creation.site not in recurring_sites
            if creation.step >= step and is_cached and not creation.is_in_state:
                raise RelaunchRequiredError(
                    f"{creation.describe()} is kept outside the state, so a rollback to step "
                    f"{step} cannot remove it. {_ADVICE}, so that the ranks need no relaunch"
                )

    def _find_recurring_sites(self, live: Iterable[Creation]) -> set[str]:
        sites = {item.context: item.site for newest in live for item in newest.list_lineage()}
        return set(self._site_counts - Counter(sites.values()))

    def _list_creations(self, is_freed: bool) -> list[Creation]:
        comms = (comm for comm in self._comms.values() if not comm._is_invalid)
        creations = (comm._creation for comm in comms if comm._is_freed == is_freed)
        return list({item.context: item for item in creations if item is not None}.values())

    def _describe_outside(self, live: Iterable[Creation]) -> None:
        for creation in live:
            if creation.is_reused and not creation.is_in_state:
                self._outside_description = (
                    f"\nNote: {creation.describe()} is kept outside the state. A replacement has "
                    f"it only if the program creates it whenever it is missing. {_ADVICE}."
                )


def find_calling_frame() -> FrameType:
    """Return the innermost caller outside this package."""
    frame = sys._getframe(1)
    while frame.f_back is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    return frame


def describe_site(frame: FrameType) -> str:
    """Name the current line of `frame`, in the same way on every node."""
    return f"line {frame.f_lineno} of {frame.f_globals.get('__name__')}"
