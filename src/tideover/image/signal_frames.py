"""The frames of the signal handlers that are running, which hold registers in the former layout.

At a handler's return the kernel would silently drop or misplace such vector registers. It keeps no
record of the frames, so they are found on the stacks. Only a frame's pointer is changed, which does
no harm in the frame of a handler that has returned. Only x86-64 has layouts that can be converted.
"""

import mmap
import struct
from collections.abc import Iterator

from tideover.image import arch
from tideover.image.arch.x86_64 import SignalFrame, convert_frame_state, find_signal_frames
from tideover.image.records import Image, ProcessState
from tideover.support.libc import Call
from tideover.tracing.stopped import StoppedProcess

_MAX_HANDLER_STACK_BYTES = 8 << 20


def adapt_signal_frames(process: StoppedProcess, state: ProcessState, image: Image) -> None:
    """Point each frame to converted registers in new memory. Call once the memory is restored."""
    if arch.is_layout_compatible(image.register_layout):
        return
    leader, protection = process.leader, mmap.PROT_READ | mmap.PROT_WRITE
    template, flags = leader.get_extended_state(), mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    for frame in list(_find_frames(process, state)):
        data = convert_frame_state(frame.extended_state, image.register_layout, template)
        address = leader.run_system_call(Call.MMAP, 0, len(data), protection, flags, -1, 0)
        process.write_memory(address, data)
        process.write_memory(frame.state_pointer_address, struct.pack("Q", address))


def _find_frames(process: StoppedProcess, state: ProcessState) -> Iterator[SignalFrame]:
    """Follow each frame's stack pointer, which can lead from an alternate stack to the thread's."""
    stack_pointers = [thread.context.registers["stack_pointer"] for thread in state.threads]
    found_addresses = set()
    for start in stack_pointers:
        for area in state.address_space.areas:
            if area.start <= start < area.end and area.protection & mmap.PROT_WRITE:
                stack = process.read_memory(start, min(area.end - start, _MAX_HANDLER_STACK_BYTES))
                for frame in find_signal_frames(process, stack, start):
                    if frame.state_pointer_address not in found_addresses:
                        found_addresses.add(frame.state_pointer_address)
                        stack_pointers.append(frame.stack_pointer)
                        yield frame
