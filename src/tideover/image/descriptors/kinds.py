"""The kinds of open file descriptions that an image can hold. The first that matches applies."""

import os
from types import ModuleType

from tideover.image import records
from tideover.image.descriptors import (
    epoll,
    event_counters,
    files,
    named,
    network_sockets,
    pipes,
    process_handles,
    timer_readers,
    unix_sockets,
)
from tideover.image.descriptors.base import DescriptorInspection, DescriptorKind, OpenDescription
from tideover.image.errors import refuse_object


def _define_kind(name: str, state_type: type, module: ModuleType) -> DescriptorKind:
    phases = module.inspect_description, module.save_descriptions, module.restore_descriptions
    return DescriptorKind(name, state_type, *phases)


KINDS = (
    _define_kind("Standard streams", records.NamedStream, named),
    _define_kind("Files and directories", records.OpenFile, files),
    _define_kind("Pipes and FIFOs", records.PipeEnd, pipes),
    _define_kind("Unix sockets", records.UnixSocket, unix_sockets),
    _define_kind("TCP and UDP sockets", records.NetworkSocket, network_sockets),
    _define_kind("epoll", records.Epoll, epoll),  # Before eventfd, whose test makes events.
    _define_kind("eventfd", records.EventCounter, event_counters),
    _define_kind("timerfd", records.TimerReader, timer_readers),
    _define_kind("pidfd", records.ProcessHandle, process_handles),
)


def classify_description(
    description: OpenDescription, inspection: DescriptorInspection
) -> DescriptorKind:
    """Return the kind of `description`, or refuse it by the name that the kernel gives it."""
    for kind in KINDS:
        if kind.inspect(description, inspection):
            return kind
    name = os.fsdecode(description.path).removeprefix("anon_inode:").strip("[]")
    kind_name = f"the device {name}" if name.startswith("/") else f"an object of the kind {name}"
    refuse_object(description.label, kind_name)
