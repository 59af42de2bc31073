"""The engine's structures."""

from tideover.native.structures import (
    Array,
    Atomic,
    Inline,
    Int32,
    Int32Array,
    Structure,
    UInt32,
    get_size,
)

# The kinds of an operation. An unexpected message is one that has no receive yet.
UNUSED, SEND, RECEIVE, UNEXPECTED_MESSAGE, COLLECTIVE, FLOW_MESSAGE = range(6)
# The capacity of a receive that accepts any size, into memory that the engine allocates.
ANY_SIZE = -1
UNLIMITED_WINDOW = 1 << 60

# The bits of `Engine.events`: what the engine needs the supervisor for.
ERROR_EVENT, CONTROL_EVENT, CONNECTION_EVENT, LOST_LINK_EVENT = 1, 2, 4, 8

MISMATCH_ERROR, TRUNCATION_ERROR = range(2)
RECENT_CALL_COUNT = 1024


class Header(Structure):
    """Precedes each payload. `call` and `call_size` are the two words of a signature.

    `stamp` is used only in a ring, where it publishes the slot. Checkpoints hold these bytes.
    """

    stamp: Atomic[UInt32]
    tag: Int32
    context: int
    size: int
    call: int
    call_size: int


class Headers(Array[Inline[Header]]):
    pass


class Queue(Structure):
    """Operations in order, linked by their `next`."""

    first: "Operation"
    last: "Operation"


class Operation(Structure):
    """A send, a receive or a collective in progress. The memory is reused, and never freed.

    Attributes:
        header: Matching replaces a receive's wildcards, and sets its size.
        peer_rank: The world rank of the destination or the source.
        offset: The bytes that have moved. A send to a socket counts its header too.
        order: The position among all posted receives and unexpected messages.
        link: Carries the rest of a partly received payload.
        parent: The collective that started this send or receive, for `instruction`.
        multicast_id: Equal and not 0 in sends of one payload, which share its copy.
        is_detached: No request or collective owns this send.
        position: Of a held send, `Peer.sent_size` after it. Of a deferred one, its number. Or 0.
        partner: Links an announcement with the destination of its payload, in both directions.
    """

    next: "Operation"
    kind: int
    is_complete: bool
    owns_memory: bool
    is_detached: bool
    header: Inline[Header]
    peer_rank: int
    address: int
    capacity: int
    offset: int
    order: int
    link: "Link"
    parent: "Collective"
    instruction: "Instruction"
    multicast_id: int
    collective: "Collective"
    position: int
    partner: "Operation"


class Operations(Array[Operation]):
    pass


class Word(Structure):
    """A word in shared memory that only one process writes, apart from a sleep flag's reset."""

    value: Atomic[int]


class Ring(Structure):
    """One rank's view of the two rings between it and a rank of its group. Counts never wrap.

    Attributes:
        reclaimed_count: The outgoing slots that the peer is known to have read.
        slot_cells: The index of the cell that each outgoing slot refers to, or -1.
        cell_count: The cells that unreclaimed slots refer to.
    """

    outgoing_slots: int
    write_count: int
    reclaimed_count: int
    peer_read_count: Word
    slot_cells: Int32Array
    cell_count: int
    incoming_slots: int
    read_count: int
    own_read_count: Word
    peer_cells: int
    peer_sleep_flag: Word
    peer_doorbell: int
    needs_wakeup: bool
    next_wakeup: "Ring"


class Link(Structure):
    """An ordered stream of messages to and from a peer: a `ring`, or else a socket.

    Attributes:
        descriptor: -1 until the host has connected the socket, and after its end.
        needs_connection: It has no socket, and has not asked the host for one.
        incoming: The destination of the payload that is arriving.
        backlog: What a cut has taken out of the link. It precedes the bytes that are still there.

    Only a peer's `send_link` has the state of the incoming stream, whichever socket carries that.
    """

    next: "Link"
    peer: "Peer"
    sends: Inline[Queue]
    incoming: Operation
    ring: Ring
    descriptor: int
    needs_connection: bool
    is_lost: bool
    awaits_space: bool
    partial_header_size: int
    partial_header: Inline[Header]
    backlog: int


class Flow(Structure):
    """The counters of `flow_control` for one peer. Checkpoints hold them by name.

    Attributes:
        sent_size: With `credited_size`, the cost of all messages to it and of those it has matched.
        window: Bounds their difference, with the extensions that stalls have caused.
        cleared_size: No send up to this `sent_size` is held, whatever the window.
        deferred_count: Numbers the announcements to it.
        stall_count: The ticks for which this rank has awaited a credit from it.
        uncertain_count: `stall_count` when a probe last returned without proof of a cycle.
        valid_serial: Older probes of this stall are outdated.
        is_suspected: One probe has returned, and another one must confirm the cycle.
        is_blocking: The present wait cannot end before a send to it does.
        consumed_size: With `reported_size`, its counterparts of `sent_size` and `credited_size`.
        arrived_size: The cost of its messages that have arrived, matched or not.
        granted_window: Its `window`. That is the initial one unless it `has_credit`.
        announced_size: That of its next message, whose number is `announced_number`, or 0.
        forwarded_serial: That of the newest probe that it has started, from `probe_source`.
        owes_retry: That probe may have ended here, in a wait that has since changed.
    """

    sent_size: int
    credited_size: int
    window: int
    small_extension: int
    large_extension: int
    cleared_size: int
    deferred_count: int
    stall_count: int
    uncertain_count: int
    valid_serial: int
    is_suspected: bool
    is_blocking: bool
    has_credit: bool
    consumed_size: int
    reported_size: int
    arrived_size: int
    granted_window: int
    announced_size: int
    announced_number: int
    forwarded_serial: int
    probe_source: int
    owes_retry: bool


class Peer(Structure):
    """The traffic with one rank. An active peer has incomplete receives or queued sends.

    Attributes:
        receive_link: The link on which the peer sends. Two ranks can connect to each other at once.
        receive_count: Its incomplete receives, and its `held` and `deferred` sends.
        byte_balance: The bytes written to its sockets, minus those read from them.
        held: Small sends that are written, and that complete once the window covers them.
        deferred: Large sends that are only announced.
        announcements: Those from it whose payloads have not begun to arrive.
    """

    next: "Peer"
    next_active: "Peer"
    is_active: bool
    rank: int
    posted: Inline[Queue]
    unexpected: Inline[Queue]
    receive_count: int
    send_link: Link
    receive_link: Link
    byte_balance: int
    flow: Inline[Flow]
    held: Inline[Queue]
    deferred: Inline[Queue]
    announcements: Inline[Queue]


class Peers(Array[Peer]):
    pass


class Cell(Structure):
    """The private record of one cell of shared memory. Its content is kept until it is reused."""

    reference_count: int
    multicast_id: int
    offset: int


class Cells(Array[Inline[Cell]]):
    pass


class CellPool(Structure):
    """This rank's cells. Only the first `used_count` are used, so that they stay in the caches.

    Attributes:
        multicast_cells: The cell that last held each part of a multicast's payload.
        bypasses_caches: Full cells get non-temporal stores. An ordinary store first fetches the
            line from its last reader, which is slow between the dies of AMD's processors.
    """

    memory: int
    cells: Cells
    used_count: int
    cursor: int
    multicast_cells: Int32Array
    bypasses_caches: bool


class Instruction(Structure):
    """One step of a plan. `peers` are world ranks, and `blocks` are indices of a call's blocks."""

    kind: int
    peer_count: int
    peers: Int32Array
    block_count: int
    blocks: Int32Array


class Instructions(Array[Inline[Instruction]]):
    pass


class Plan(Structure):
    """One rank's part of a collective. A call's blocks are its inputs, outputs, then scratch.

    Attributes:
        indices: The memory of the instructions and their lists.
        template_index: The block whose size every scratch block has, or -1 if sizes vary.
        segment_size: If not 0, the plan is repeated for each segment of one input buffer and one
            output buffer. The blocks are then slices of the segment.
    """

    instruction_count: int
    instructions: Instructions
    indices: Int32Array
    input_count: int
    output_count: int
    scratch_count: int
    template_index: int
    segment_size: int


class Block(Structure):
    """A block that is not fixed takes the address and size of whatever is stored in it."""

    address: int
    size: int
    is_fixed: bool


class Blocks(Array[Inline[Block]]):
    pass


class Collective(Structure):
    """The execution of a plan.

    Attributes:
        size: The bytes of a block, or of the whole buffer if the plan has segments.
        reduction: The `pack_call` of the type and the operation if they have a kernel, the negative
            `number_size` of a sum that `float_sums` computes, or else 0.
        pending_count: The sends and receives that are incomplete.
        finished: Those that are complete, and not yet processed.
        retained: Operations whose memory a block refers to.
    """

    next_ready: "Collective"
    operation: Operation
    plan: Plan
    instruction_index: int
    blocks: Blocks
    input_address: int
    output_address: int
    size: int
    item_size: int
    segment_offset: int
    scratch: int
    reduction: int
    pending_count: int
    is_waiting: bool
    finished: Inline[Queue]
    retained: Inline[Queue]


class PollingPolicy(Structure):
    """Chooses between spinning, yielding and sleeping. Times are in nanoseconds.

    Attributes:
        spin_end_time: 0 unless the newest wait is, or ended, within its spin.
        resume_time: Until then the rank sleeps instead of yielding.
    """

    spin_end_time: int
    spin_backoff: int
    remaining_skip_count: int
    contended_count: int
    contended_time: int
    uncontended_count: int
    resume_time: int


class Error(Structure):
    """The first broken rule that is not yet reported: `message` met the receive `expected`."""

    kind: int
    source: int
    message: Inline[Header]
    expected: Inline[Header]


class LogBlock(Structure):
    """Precedes bytes of a `ReceiveLog`."""

    next: "LogBlock"


class ReceiveLog(Structure):
    """The records of `receive_log`, in a cycle of blocks that grows with the unsent bytes.

    Attributes:
        capacity: The most bytes that may be unsent.
        lock: A `pthread_spinlock_t`, which the rank or the supervisor holds while it sends.
        is_final: No more is recorded.
        descriptor: The connection to the shadow, or -1.
    """

    write_block: LogBlock
    write_offset: int
    send_block: LogBlock
    send_offset: int
    capacity: int
    written_count: Atomic[int]
    sent_count: Atomic[int]
    lock: Inline[Word]
    is_final: Atomic[int]
    descriptor: int
    next_send_time: int
    next_send_count: int


class Engine(Structure):
    """One rank's transport.

    Attributes:
        finished_sends: Complete sends that no collective has started.
        acknowledgements: Sends that matching has created, and that are not yet started.
        probes: Those that have arrived, for the next wait. `probe_serial` numbers the own ones.
        waiting_count: The held and deferred sends.
        tick_time: When a wait next counts a tick of their stalls.
        is_extending: Time alone may end such a stall, so the rank is not reported as blocked.
        needs_probe: The next tick sends probes in any case.
        has_no_window_message: No unexpected message has `WINDOW_CONTEXT`. False if that is unknown.
        sender_count: The peers that have been sent a credit.
        has_backlog: A link has one.
        first_ring: With `second_ring`, the addresses of the rings to the group's first two ranks.
        discards_sends: The rank is a shadow, which has no sockets.
        ready: Collectives whose sends and receives have all completed.
        combining: Collectives that wait for the data plane to combine two blocks, or have a NaN.
        recent_calls: The headers of the newest collective calls, for error messages.
        poll_time: A wait polls for this long before it sleeps.
        blocked_time: A wait that moves no byte for this long is reported.
    """

    rank: int
    events: int
    has_backlog: bool
    discards_sends: bool
    log: ReceiveLog
    peers: Peers
    first_peer: Peer
    first_active_peer: Peer
    first_local_rank: int
    local_rank_count: int
    first_ring: Ring
    second_ring: Ring
    ring_links: Link
    socket_links: Link
    wildcard_receives: Inline[Queue]
    unexpected_count: int
    serial: int
    operations: Operations
    operation_count: int
    unused_operation: Operation
    finished_sends: Inline[Queue]
    acknowledgements: Inline[Queue]
    probes: Inline[Queue]
    probe_serial: int
    waiting_count: int
    tick_time: int
    is_extending: bool
    needs_probe: bool
    owes_retries: bool
    has_no_window_message: bool
    sender_count: int
    initial_window: int
    ready: Collective
    combining: Collective
    recent_calls: Headers
    recent_call_count: int
    pool: Inline[CellPool]
    first_wakeup: Ring
    sleep_flag: Word
    doorbell: int
    epoll_descriptor: int
    staging: int
    poll_time: int
    blocked_time: int
    policy: Inline[PollingPolicy]
    error: Inline[Error]


class Communicator(Structure):
    """`context` is the even one.

    Attributes:
        members: The world ranks, or 0 if they are `first_member + stride * rank`.
        call_count: The collective calls so far.
        flag: The buffer of a barrier.
    """

    engine: Engine
    context: int
    rank: int
    size: int
    members: Int32Array
    first_member: int
    stride: int
    call_count: int
    flag: int


HEADER_SIZE = get_size(Header)
