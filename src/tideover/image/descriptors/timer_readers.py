"""Descriptors of timerfd_create(2), with their unread expirations."""

import ctypes
import fcntl
import os
import re
import struct

from tideover.image.descriptors.base import DescriptorInspection, OpenDescription, get_field
from tideover.image.records import TimerReader
from tideover.image.state import Restoration
from tideover.image.timers import NANOSECONDS_PER_SECOND, TIMER_VALUE_BYTES, encode_timer_value
from tideover.support import procfs
from tideover.support.libc import Call, call_kernel

_TFD_IOC_SET_TICKS = 0x40085400


def inspect_description(description: OpenDescription, inspection: DescriptorInspection) -> bool:
    return description.path == b"anon_inode:[timerfd]"


def save_descriptions(
    descriptions: list[OpenDescription], inspection: DescriptorInspection
) -> list[TimerReader]:
    return [_save_timer(item.descriptor) for item in descriptions]


def _save_timer(descriptor: int) -> TimerReader:
    timer = _read_timer(descriptor)
    if timer.remaining_ns == 0 and timer.expiration_count == 0:
        # A timer that is due looks disarmed until its interrupt, which may be on another CPU.
        # Running on each CPU lets the pending interrupts happen.
        cpus = os.sched_getaffinity(0)
        try:
            for cpu in cpus:
                os.sched_setaffinity(0, {cpu})
        finally:
            os.sched_setaffinity(0, cpus)
        timer = _read_timer(descriptor)
    if timer.remaining_ns == 0 and timer.expiration_count:  # It has expired since the last call.
        timer.remaining_ns = timer.interval_ns
    return timer


def _read_timer(descriptor: int) -> TimerReader:
    # This call counts the expirations of a periodic timer, and starts its next period.
    call_kernel(Call.TIMERFD_GETTIME, descriptor, ctypes.create_string_buffer(TIMER_VALUE_BYTES))
    info = procfs.read_descriptor_text(os.getpid(), descriptor)

    def get_duration(name: str) -> int:
        seconds, nanoseconds = map(int, re.findall(r"\d+", get_field(info, name)))
        return seconds * NANOSECONDS_PER_SECOND + nanoseconds

    clock, expiration_count = int(get_field(info, "clockid")), int(get_field(info, "ticks"))
    return TimerReader(
        clock, get_duration("it_value"), get_duration("it_interval"), expiration_count
    )


def restore_descriptions(
    timers: list[tuple[int, TimerReader]], restoration: Restoration
) -> list[int]:
    """The timers are disarmed until `start_timer`."""
    return [call_kernel(Call.TIMERFD_CREATE, timer.clock, os.O_CLOEXEC) for _, timer in timers]


def start_timer(descriptor: int, timer: TimerReader) -> None:
    value = encode_timer_value(timer.remaining_ns, timer.interval_ns)
    call_kernel(Call.TIMERFD_SETTIME, descriptor, 0, value, None)
    if timer.expiration_count:
        fcntl.ioctl(descriptor, _TFD_IOC_SET_TICKS, struct.pack("Q", timer.expiration_count))
