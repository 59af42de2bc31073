"""Zero-copy capture: the step before a cut computes discarded arrays inside the piece's buffer.

An array keeps its address, and only the pages behind it change:

    own pages --pin--> the buffer's, shared --seal--> the buffer's, copy-on-write
        ^-------------------- discard or unpin_all -------------------'

After `seal` no write of the program, by any code or through any view, reaches the piece.
"""

import ctypes
import mmap
import os
from dataclasses import dataclass

from tideover.alignment import round_up
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.discards import remapped_addresses
from tideover.rank.mappings import HUGE_PAGE_BYTES, AlignedMemory, map_file_at, move_pages
from tideover.rank.shared_words import LEAD_STEPS
from tideover.state.encoder import Placements
from tideover.state.format import DATA_START, Array


@dataclass
class _Pin:
    """`memory` maps `mapped_bytes` of the buffer from `offset` on. Its own pages are `parked`."""

    memory: AlignedMemory
    parked: AlignedMemory
    offset: int
    array_bytes: int
    mapped_bytes: int


class Pins:
    """The arrays of one rank that are mapped into a buffer, which the agent retains meanwhile."""

    def __init__(self, link: AgentLink, limit: memoryview) -> None:
        self._link = link
        self._limit = limit
        self._pins: dict[int, _Pin] = {}
        self._buffer_id: int | None = None
        self._descriptor = -1
        self._end_offset = 0
        self._excluded_addresses: set[int] = set()
        self._step = -1
        self._step_addresses: set[int] = set()
        # A child would share the pages, and could change the piece.
        os.register_at_fork(before=self.unpin_all)

    @property
    def padding_bytes(self) -> int:
        """The most by which the alignment of pinned arrays enlarges a piece."""
        return HUGE_PAGE_BYTES * max(len(self._step_addresses) - 1, 0)

    def discard(self, array: Array, step: int) -> None:
        """Give `array` the pages that suit `step`. Its contents are undefined afterwards."""
        link, memory = self._link, array.base
        if not isinstance(memory, AlignedMemory) or memory.address in self._excluded_addresses:
            return
        if step != self._step:
            self._step, self._step_addresses = step, set()
        if memory.address in self._step_addresses:
            return
        self._step_addresses.add(memory.address)
        link.words[LEAD_STEPS] = 1
        if memory.address in self._pins:
            self._unpin(self._pins[memory.address])
            remapped_addresses.add(memory.address)
        if self._limit[0] == step + 1 and not link.endpoint.is_replaying:
            link.poll_control()
            request = link.capture_request[0] if link.capture_request else None
            if request is not None and request.step == step + 1 and request.has_huge_pages:
                self._pin(memory, array.nbytes, request)

    def get_placements(self, buffer_id: int) -> Placements:
        """Return the arrays that are in this buffer already, and unpin those in another."""
        if buffer_id != self._buffer_id:
            self.unpin_all()
        return {
            (address + DATA_START, pin.array_bytes): pin.offset
            for address, pin in self._pins.items()
        }

    def seal(self, unused: Placements) -> None:
        """Detach the program's writes from the buffer. `unused` arrays were not in the state."""
        self._excluded_addresses.update(address - DATA_START for address, _ in unused)
        for address, pin in self._pins.items():
            map_file_at(address, pin.mapped_bytes, mmap.MAP_PRIVATE, self._descriptor, pin.offset)

    def unpin_all(self) -> None:
        """Copy the pinned arrays back to their own pages."""
        for pin in list(self._pins.values()):
            ctypes.memmove(pin.parked.address, pin.memory.address, pin.mapped_bytes)
            self._unpin(pin)

    def _pin(
        self, memory: AlignedMemory, array_bytes: int, request: messages.CaptureRequest
    ) -> None:
        offset = self._end_offset
        mapped_bytes = round_up(DATA_START + array_bytes, mmap.PAGESIZE)
        is_other_buffer = self._buffer_id not in (None, request.buffer_id)
        if is_other_buffer or offset + mapped_bytes > request.capacity:
            return
        parked = AlignedMemory(mapped_bytes)
        try:
            move_pages(memory.address, parked.address, mapped_bytes)
        except OSError:  # For example, the program has locked these pages.
            self._excluded_addresses.add(memory.address)
            return
        if self._buffer_id is None:
            self._buffer_id = request.buffer_id
            self._descriptor = os.dup(self._link.capture_descriptor)
            self._link.send(messages.BufferPinned(request.checkpoint_id))
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        map_file_at(memory.address, mapped_bytes, flags, self._descriptor, offset)
        remapped_addresses.add(memory.address)
        self._pins[memory.address] = _Pin(memory, parked, offset, array_bytes, mapped_bytes)
        self._end_offset = round_up(offset + mapped_bytes, HUGE_PAGE_BYTES)

    def _unpin(self, pin: _Pin) -> None:
        move_pages(pin.parked.address, pin.memory.address, pin.mapped_bytes)
        del self._pins[pin.memory.address]
        if not self._pins:
            os.close(self._descriptor)
            self._buffer_id, self._end_offset = None, 0
            self._link.send(messages.BufferUnpinned())
