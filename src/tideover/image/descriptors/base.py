"""What each kind of open file description implements."""

import functools
import os
import select
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from tideover.image.files import InodeKey
from tideover.image.records import DescriptionState
from tideover.image.state import InspectedProcess, Inspection, Restoration
from tideover.support.libc import Call, call_kernel, copy_descriptor

_MAX_DUPLICATE_COUNT = 8
_KCMP_FILE = 0
_KCMP_ORDER = (0, -1, 1)  # Equal, less and greater.


@dataclass
class OpenDescription:
    """An open file description, which `owner` has as descriptor `number`.

    Attributes:
        path: The target of its link in /proc.
        info: The text of its `fdinfo`.
        duplicated: The descriptions of one capture that have a `descriptor`, oldest first.
    """

    owner: InspectedProcess
    number: int
    path: bytes
    status: os.stat_result
    info: str
    flags: int
    duplicated: "deque[OpenDescription]" = field(default_factory=deque, compare=False, repr=False)

    @functools.cached_property
    def descriptor(self) -> int:
        """The supervisor's duplicate, which is valid until other descriptions are used.

        For a file of the mount, closing it takes a request.
        """
        if len(self.duplicated) == _MAX_DUPLICATE_COUNT:
            self.duplicated.popleft().close_duplicate()
        self.duplicated.append(self)
        return copy_descriptor(self.owner.pid, self.number)

    def close_duplicate(self) -> None:
        if "descriptor" in vars(self):
            os.close(vars(self).pop("descriptor"))

    @property
    def label(self) -> str:
        return f"{self.owner.label}, in descriptor {self.number},"

    @property
    def link_path(self) -> bytes:
        return b"/proc/%d/fd/%d" % (self.owner.pid, self.number)

    def is_same_as(self, pid: int, number: int) -> bool:
        """Return whether descriptor `number` of process `pid` refers to this description."""
        return not self.compare_with(pid, number)

    def compare_with(self, pid: int, number: int) -> int:
        """Like `is_same_as`, but return -1, 0 or 1 by the kernel's order of descriptions."""
        return _KCMP_ORDER[
            call_kernel(Call.KCMP, self.owner.pid, pid, _KCMP_FILE, self.number, number)
        ]


@dataclass
class DescriptorInspection(Inspection):
    """`descriptions` has all kinds in the image's order, and `indices` is by pid and number."""

    descriptions: list[OpenDescription]
    indices: dict[tuple[int, int], int] = field(default_factory=dict)
    duplicated: deque[OpenDescription] = field(default_factory=deque)

    @functools.cached_property
    def streams(self) -> dict[InodeKey, list[tuple[str, int]]]:
        """The items of the context's `named_descriptors`, by their inode."""
        streams: dict[InodeKey, list[tuple[str, int]]] = {}
        for name, descriptor in self.context.named_descriptors.items():
            status = os.fstat(descriptor)
            streams.setdefault((status.st_dev, status.st_ino), []).append((name, descriptor))
        return streams


@dataclass(frozen=True)
class DescriptorKind:
    """The phases for one kind. `save` gets all its descriptions, and `restore` whole groups.

    Attributes:
        inspect: Returns whether a description is of this kind.
        save: Returns the state of each description, or raises `RetryError` or `ProgramError`.
        restore: Returns a descriptor of the supervisor for each pair of status flags and state.
    """

    name: str
    state_type: type
    inspect: Callable[[OpenDescription, DescriptorInspection], bool]
    save: Callable[[list[OpenDescription], DescriptorInspection], Sequence[DescriptionState]]
    restore: Callable[[list[tuple[int, Any]], Restoration], list[int]]


def find_field(info: str, name: str) -> str | None:
    """Return the value of the line `name` in the text of an `fdinfo`."""
    _, separator, tail = f"\n{info}".partition(f"\n{name}:")
    return tail.partition("\n")[0].lstrip() if separator else None


def get_field(info: str, name: str) -> str:
    value = find_field(info, name)
    if value is None:
        raise ValueError(f"the kernel's fdinfo has no field {name!r}: {info!r}")
    return value


def poll_events(descriptor: int, mask: int = select.POLLIN) -> int:
    """Return the events of poll(2) that `descriptor` has now."""
    poller = select.poll()
    poller.register(descriptor, mask)
    return sum(events for _, events in poller.poll(0))
