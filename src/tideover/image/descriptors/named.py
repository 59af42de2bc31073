"""The streams that the supervisor gave to the ranks. A restore uses the new ones of their names."""

import os
import stat

from tideover.image.descriptors.base import DescriptorInspection, OpenDescription
from tideover.image.errors import RestoreError
from tideover.image.files import get_descriptor_path
from tideover.image.records import NamedStream
from tideover.image.state import Restoration


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return _find_stream(description, inspection) is not None


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[NamedStream]:
    return [stream for item in descriptions if (stream := _find_stream(item, inspection))]


def restore_descriptions(
    streams: list[tuple[int, NamedStream]], restoration: Restoration
) -> list[int]:
    descriptors = []
    for flags, stream in streams:
        descriptor = restoration.context.named_descriptors.get(stream.name)
        if descriptor is None:
            raise RestoreError(f"the image uses the stream {stream.name!r}, which the node lacks")
        if stream.is_reopened:
            flags = flags & ~os.O_NOFOLLOW | os.O_NONBLOCK
            descriptors.append(os.open(get_descriptor_path(descriptor), flags))
        else:
            descriptors.append(os.dup(descriptor))
    return descriptors


def _find_stream(
    description: OpenDescription, inspection: DescriptorInspection
) -> NamedStream | None:
    status, stream = description.status, None
    for name, descriptor in inspection.streams.get((status.st_dev, status.st_ino), ()):
        if description.is_same_as(os.getpid(), descriptor):
            return NamedStream(name)
        if stat.S_ISFIFO(status.st_mode):
            stream = NamedStream(name, is_reopened=True)
    return stream
