"""Descriptors of signalfd(2). Their unread data are the pending signals of the reader."""

import os
import struct

from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.records import SignalReader
from tideover.image.state import Restoration
from tideover.support.libc import Call, call_kernel


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return description.path == b"anon_inode:[signalfd]"


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[SignalReader]:
    return [SignalReader(int(get_field(item.info, "sigmask"), 16)) for item in descriptions]


def restore_descriptions(
    readers: list[tuple[int, SignalReader]], restoration: Restoration
) -> list[int]:
    return [
        call_kernel(Call.SIGNALFD4, -1, struct.pack("Q", reader.mask), 8, os.O_CLOEXEC)
        for _, reader in readers
    ]
