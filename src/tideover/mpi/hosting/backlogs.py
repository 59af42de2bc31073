"""The bytes that are in flight to one rank at a cut. See journal/cut-anywhere.md.

A parked rank cannot read its links, so the supervisor does. It keeps the bytes as they are, and the
engine matches them when the rank next enters it. A message may thus be split at any byte among the
receiver's buffer, the backlog and the sender's queue.
"""

import ctypes
import mmap
import socket
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator

from tideover.mpi.hosting.arena import store_bytes
from tideover.mpi.hosting.receive_logs import LogSender
from tideover.mpi.hosting.saving import iterate_peers
from tideover.native import heap
from tideover.support.socket_holder import HeldSocket
from tideover.transport.engine import rings
from tideover.transport.engine.messaging import get_send_link
from tideover.transport.engine.operations import get_peer
from tideover.transport.engine.state import HEADER_SIZE, Engine, Header, Link
from tideover.transport.shared_memory import ChannelLayout

_READ_SIZE = 1 << 20

RankSocket = socket.socket | HeldSocket


class Backlogs:
    """The sockets of one rank, and what has been read from them for its engine.

    Attributes:
        pending: By peer rank, the bytes that the engine has not been given.
    """

    def __init__(self) -> None:
        self.pending: defaultdict[int, bytearray] = defaultdict(bytearray)
        self.sockets: dict[RankSocket, int] = {}
        self._drained_counts: Counter[int] = Counter()

    def drain_socket(self, connection: RankSocket, log: LogSender | None) -> bool:
        """Read what has arrived, and add it to `log`. Return False if the connection has ended."""
        if isinstance(connection, HeldSocket):
            with connection.borrow_socket() as duplicate:
                return self._read_socket(duplicate, self.sockets[connection], log)
        return self._read_socket(connection, self.sockets[connection], log)

    def _read_socket(
        self, connection: socket.socket, peer_rank: int, log: LogSender | None
    ) -> bool:
        try:
            while data := connection.recv(_READ_SIZE, socket.MSG_DONTWAIT):
                self.pending[peer_rank] += data
                self._drained_counts[peer_rank] += len(data)
                if log is not None:
                    log.record_bytes(peer_rank, data)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def compute_balance(self, engine: Engine | None, is_counted: Callable[[int], bool]) -> int:
        """Return the bytes written to the sockets, minus those read. `is_counted` selects peers."""
        peers = iterate_peers(engine) if engine else ()
        balance = sum(peer.byte_balance for peer in peers if is_counted(peer.rank))
        return balance - sum(
            size for rank, size in self._drained_counts.items() if is_counted(rank)
        )

    def drop_sockets(self, peer_ranks: Collection[int], engine: Engine | None) -> None:
        """Close the drained sockets to `peer_ranks`, whose counts start again at 0."""
        for connection, peer_rank in list(self.sockets.items()):
            if peer_rank in peer_ranks:
                connection.close()
                del self.sockets[connection], self._drained_counts[peer_rank]
                if engine and (peer := engine.peers[peer_rank]):
                    peer.byte_balance = 0

    def hand_over(self, engine: Engine) -> None:
        """Move `pending` to the selected arena. No thread may run in `engine`."""
        for peer_rank, data in self.pending.items():
            link = get_send_link(engine, get_peer(engine, peer_rank))
            backlog = store_bytes(b"".join((_read_backlog(link), data)))
            heap.free(link.backlog)
            link.backlog, link.partial_header_size, engine.has_backlog = backlog, 0, True
        self.pending.clear()

    def save(
        self,
        engine: Engine | None,
        layout: ChannelLayout,
        memory: mmap.mmap,
        ranks: range,
        rank: int,
    ) -> dict[int, bytearray]:
        """Return the unread bytes of `rank`, with those in the rings from its group's `ranks`."""
        links = {peer.rank: peer.send_link for peer in (iterate_peers(engine) if engine else ())}
        backlogs = {}
        for peer_rank in {*links, *self.pending, *ranks}:
            link = links.get(peer_rank) or Link(0)
            data = self.pending.get(peer_rank, bytearray())
            if (start := _read_backlog(link)) or peer_rank in ranks:  # Otherwise it needs no copy.
                data = start + data
            if peer_rank in ranks:
                indices = rank - ranks.start, peer_rank - ranks.start
                if _is_slot_filled(memory, layout, *indices, link.ring.read_count if link else 0):
                    data += b"".join(_iterate_slots(link, data, layout, memory, *indices))
            if data:
                backlogs[peer_rank] = data
        return backlogs


def has_only_flow_messages(engine: Engine | None, backlogs: dict[int, bytearray]) -> bool:
    """Return whether `backlogs` has only credits and the like, and no part of a message."""
    for peer_rank, data in backlogs.items():
        peer = engine.peers[peer_rank] if engine else None
        if len(data) % HEADER_SIZE or (peer and peer.send_link and peer.send_link.incoming):
            return False
        headers = (_parse_header(data, offset) for offset in range(0, len(data), HEADER_SIZE))
        if any(header.context >= 0 or header.size for header in headers):
            return False
    return True


def _read_backlog(link: Link) -> bytearray:
    """Return the bytes that have left `link`, and that the matcher has not seen."""
    if not link:
        return bytearray()
    address = link.backlog or link.partial_header
    size = heap.get_allocation_size(address) if link.backlog else link.partial_header_size
    return bytearray((ctypes.c_char * size).from_address(address))


def _parse_header(data: bytes | bytearray, offset: int) -> Header:
    header = Header.create()
    ctypes.memmove(header, bytes(data[offset : offset + HEADER_SIZE]), HEADER_SIZE)
    return header


def _locate_slot(layout: ChannelLayout, receiver: int, sender: int, count: int) -> int:
    """Return the offset of the slot that follows `count` others in a ring."""
    return layout.get_ring_offset(receiver, sender) + count % rings.SLOT_COUNT * rings.SLOT_SIZE


def _is_slot_filled(
    memory: mmap.mmap, layout: ChannelLayout, receiver: int, sender: int, count: int
) -> bool:
    """A header starts with its stamp."""
    (stamp,) = struct.unpack_from("I", memory, _locate_slot(layout, receiver, sender, count))
    return bool(stamp == count + 1 & rings.STAMP_MASK)


def _iterate_slots(
    link: Link,
    backlog: bytearray,
    layout: ChannelLayout,
    memory: mmap.mmap,
    receiver: int,
    sender: int,
) -> Iterator[bytes]:
    """Yield the unread content of a ring as a socket would have it. It follows `backlog`."""
    incoming = link.incoming if link else None
    offset = incoming.header.size - incoming.offset if incoming else 0
    while offset < len(backlog):
        offset += HEADER_SIZE + _parse_header(backlog, offset).size
    remaining_size, count = offset - len(backlog), link.ring.read_count if link else 0
    while _is_slot_filled(memory, layout, receiver, sender, count):
        start = _locate_slot(layout, receiver, sender, count)
        slot, count = memory[start : start + rings.SLOT_SIZE], count + 1
        header = _parse_header(slot, 0)
        if not remaining_size:
            yield slot[:HEADER_SIZE]
            remaining_size = header.size
        start, size = start + HEADER_SIZE, min(remaining_size, rings.CELL_SIZE)
        if header.size > rings.INLINE_SIZE:
            (cell_index,) = struct.unpack_from("q", slot, HEADER_SIZE)
            start = layout.get_cells_offset(sender) + cell_index * rings.CELL_STRIDE
        yield memory[start : start + size]
        remaining_size -= size
