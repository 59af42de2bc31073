"""The shared memory and the doorbells of one group of ranks."""

import mmap
import os

from tideover.support.alignment import round_up
from tideover.support.libc import create_memory_file
from tideover.transport.engine.rings import CELL_COUNT, CELL_STRIDE, SLOT_COUNT, SLOT_SIZE
from tideover.transport.engine.state import Ring, Word

# Processors fetch cache lines in pairs.
_WORD_SPACING = 128
# The padding keeps the current slots of a rank's rings in different cache sets.
_RING_STRIDE = (SLOT_COUNT + 1) * SLOT_SIZE


class ChannelLayout:
    """Byte offsets in a group's shared memory. Indices are ranks within the group.

    Each receiver has a control block: its sleep flag, then the read count of each of its rings.
    The slots of the rings follow, one ring per ordered pair of ranks, and then each rank's cells.
    Only the pages that carry messages are ever allocated.
    """

    def __init__(self, group_size: int) -> None:
        self.group_size = group_size
        self._block_size = (1 + group_size) * _WORD_SPACING
        self._first_ring_offset = round_up(group_size * self._block_size, mmap.PAGESIZE)
        self._first_cell_offset = self.get_ring_offset(group_size, 0)
        self.total_size = self.get_cells_offset(group_size)

    def get_sleep_flag_offset(self, receiver: int) -> int:
        return receiver * self._block_size

    def get_read_count_offset(self, receiver: int, sender: int) -> int:
        return receiver * self._block_size + (1 + sender) * _WORD_SPACING

    def get_ring_offset(self, receiver: int, sender: int) -> int:
        return self._first_ring_offset + (receiver * self.group_size + sender) * _RING_STRIDE

    def get_cells_offset(self, sender: int) -> int:
        return self._first_cell_offset + sender * CELL_COUNT * CELL_STRIDE

    def locate_ring(self, ring: Ring, base: int, own: int, peer: int) -> None:
        """Set the addresses of the rank `own`'s view of `peer`, for memory mapped at `base`."""
        ring.outgoing_slots = base + self.get_ring_offset(peer, own)
        ring.peer_read_count = Word(base + self.get_read_count_offset(peer, own))
        ring.incoming_slots = base + self.get_ring_offset(own, peer)
        ring.own_read_count = Word(base + self.get_read_count_offset(own, peer))
        ring.peer_cells = base + self.get_cells_offset(peer)
        ring.peer_sleep_flag = Word(base + self.get_sleep_flag_offset(peer))


class GroupChannels:
    """A memfd followed by one eventfd doorbell per rank. Valid for one rollback generation."""

    def __init__(self, file_descriptors: list[int]) -> None:
        """Take ownership of `file_descriptors`."""
        self.file_descriptors = list(file_descriptors)
        self.layout = ChannelLayout(len(file_descriptors) - 1)

    @classmethod
    def create(cls, group_size: int) -> "GroupChannels":
        memory_descriptor = create_memory_file("tideover-channels")
        os.ftruncate(memory_descriptor, ChannelLayout(group_size).total_size)
        doorbells = [os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) for _ in range(group_size)]
        return cls([memory_descriptor, *doorbells])

    def map_memory(self) -> mmap.mmap:
        """Return a new mapping, which lasts until its last reference is dropped."""
        return mmap.mmap(self.file_descriptors[0], self.layout.total_size)

    def get_doorbell(self, index: int) -> int:
        return self.file_descriptors[1 + index]

    def close(self) -> None:
        while self.file_descriptors:
            os.close(self.file_descriptors.pop())
