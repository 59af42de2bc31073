"""Descriptors of eventfd(2)."""

import os

from tideover.image.descriptors.base import (
    DescriptorInspection,
    OpenDescription,
    find_field,
    get_field,
)
from tideover.image.records import EventCounter
from tideover.image.state import Restoration


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return description.path == b"anon_inode:[eventfd]"


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[EventCounter]:
    counters = []
    for item in descriptions:
        count = int(get_field(item.info, "eventfd-count"), 16)
        mode = find_field(item.info, "eventfd-semaphore")
        is_semaphore = mode == "1" if mode else detect_semaphore(item.descriptor, count)
        counters.append(EventCounter(count, is_semaphore))
    return counters


def restore_descriptions(
    counters: list[tuple[int, EventCounter]], restoration: Restoration
) -> list[int]:
    descriptors = []
    for _, counter in counters:
        descriptors.append(os.eventfd(0, os.EFD_CLOEXEC | os.EFD_SEMAPHORE * counter.is_semaphore))
        os.eventfd_write(descriptors[-1], counter.count)
    return descriptors


def detect_semaphore(descriptor: int, count: int) -> bool:
    """Test the mode, which old kernels do not show, and leave the counter at `count`."""
    added_count = 2 if count < 2 else 0
    os.eventfd_write(descriptor, added_count)
    is_semaphore = os.eventfd_read(descriptor) == 1
    if is_semaphore and added_count:
        os.eventfd_read(descriptor)
    else:
        os.eventfd_write(descriptor, 1 if is_semaphore else count)
    return is_semaphore
