"""The structures in a rank's arena. `libmpi.hosting.saved_state` has their stored form."""

from tideover.mpi.data_plane.client import Call, Client, RequestCallbacks, Words
from tideover.native.heap import Heap
from tideover.native.structures import Array, Atomic, Inline, Int32Array, Int64Array, Structure
from tideover.transport.engine import state
from tideover.transport.engine.packing import RunTable
from tideover.transport.engine.state import Collective, Engine, Operation, Word

BUCKET_COUNT = 1 << 14


class KeyPart(Structure):
    """One input of a routine. The fields after `next` are those of `calls.Input`."""

    next: "KeyPart"
    index: int
    length_index: int
    size: int
    fortran_size: int


class ObjectState(Structure):
    """That of an object in the pool of `objects/pool.py`. `null_handle` tells its kind.

    With `is_changed`, it is in the list `Plane.changed_states`.
    """

    next: "ObjectState"
    is_changed: bool
    handle: int
    null_handle: int
    value: Atomic[int]


class Memo(Structure):
    """The effects of a handler's call. The words of its key, its guards and its outputs follow.

    A guard is an `ObjectState` that must not be freed. An output has its argument's index, its size
    and its words. Any `reused_state` must be freed, and gets `reused_value`.
    """

    next: "Memo"
    key_word_count: int
    guard_count: int
    output_count: int
    reused_state: ObjectState
    reused_value: int


class MemoBuckets(Array[Memo]):
    pass


class Continuation(Structure):
    """A function that a handler's call runs next. Relocations and then the scratch memory follow.

    A relocation is the offset, in the scratch memory, of a word that holds another such offset.

    Attributes:
        function: 0 for `Client.run_call`.
        offset_mask: A bit for each of `arguments` that is such an offset.
        is_final: The function's result is that of the call.
    """

    function: int
    arguments: Inline[Words]
    offset_mask: int
    is_final: int
    state_size: int
    data_size: int
    memory_size: int
    relocation_count: int


class Route(Structure):
    """How the engine runs the routine of one name.

    Attributes:
        variant: The mode of a transfer, or the algorithm of a collective.
        is_immediate: The routine returns a request, or tests instead of waiting.
        is_for_one_rank: It synchronizes with one rank of a window.
        is_large: Its counts have 64 bits.
        call_code: The routine's code in the signature of a collective call.
        file_action: The bits of `file_state.py`, if `file_calls.py` may replace the handler.
        null_handle: That of the kind of object that the routine commits or frees.
        has_memos: The inputs from `first_key_part` on determine the results of a handler.
    """

    kind: int
    variant: int
    is_immediate: bool
    is_persistent: bool
    is_for_one_rank: bool
    is_large: bool
    has_large_displacements: bool
    send_form: int
    receive_form: int
    call_code: int
    file_action: int
    null_handle: int
    has_memos: bool
    first_key_part: KeyPart


class Communicator(Structure):
    """`reference_count` counts requests. Without a topology, `source_count` is -1.

    The `transport` of an intercommunicator has the ranks of both groups. Messages go to its
    `peer_count` ranks from `first_peer` on, and `local_rank` is one of the `local_size` others.
    `axes` has the length and the periodicity of each dimension of a Cartesian topology.
    Communicators with one `template` have the same plans.
    """

    transport: Inline[state.Communicator]
    handle: int
    reference_count: int
    source_count: int
    destination_count: int
    sources: Int32Array
    first_peer: int
    peer_count: int
    local_rank: int
    local_size: int
    axis_count: int
    axes: Int32Array
    template: int


class Group(Structure):
    """`sorted_ranks` are in the order of their `members`. Only a pooled object has a `state`."""

    state: ObjectState
    size: int
    members: Int32Array
    sorted_ranks: Int32Array


class Datatype(Structure):
    """One item has `size` bytes, from `lower_bound` to `upper_bound`.

    Attributes:
        element_size: The packed bytes of one `element`.
        numpy_element: The element's type in `transport.engine.reductions`, or -1.
        operation_mask: A bit for each predefined operation that is defined for the element.
        has_exact_operations: Their results do not depend on the order of the operands.
    """

    runs: Inline[RunTable]
    reference_count: int
    size: int
    extent: int
    lower_bound: int
    upper_bound: int
    is_one_run: bool
    element: int
    element_size: int
    numpy_element: int
    operation_mask: int
    has_exact_operations: bool
    state: ObjectState


class Reduction(Structure):
    """An `MPI_Op`. `code` is a `transport.messages.OperationCode`."""

    code: int
    adapter: int
    function: int
    is_commutative: bool
    state: ObjectState


class Staging(Structure):
    """Precedes a packed copy of a buffer. `use` has the bits `buffers.READS` and `WRITES`."""

    next: "Staging"
    datatype: Datatype
    address: int
    count: int
    use: int


class Request(Structure):
    """A send, a receive, both, or a collective. The memory is reused, and never freed.

    Attributes:
        is_active: It has started, and no wait or test has completed it.
        is_delivered: Its results are in the program's buffers.
        mode: `STANDARD_SEND` and so on, or 0.
        address: With the next four fields, the arguments of a receive or of a persistent send.
        receive: Also the receive of a synchronous send's acknowledgement.
        datatype_handle: What a user's operation gets.
        send_number: The `call_size` of its message, by which a cancellation finds that.
        needs_callback: The collective waits for a thread that runs its user's operation.
        is_in_callback: A thread runs that operation.
    """

    next: "Request"
    handle: int
    is_used: bool
    is_active: bool
    is_persistent: bool
    is_cancelled: bool
    is_delivered: bool
    is_orphan: bool
    needs_callback: bool
    is_in_callback: bool
    mode: int
    communicator: Communicator
    address: int
    count: int
    datatype: Datatype
    peer: int
    tag: int
    send: Operation
    receive: Operation
    collective: Collective
    stagings: Staging
    reduction: Inline[Reduction]
    datatype_handle: int
    send_number: int


class Requests(Array[Request]):
    pass


class Key(Structure):
    kind: int
    first: int
    second: int
    third: int
    fourth: int


class CacheEntry(Structure):
    next: "CacheEntry"
    key: Inline[Key]
    value: int


class Buckets(Array[CacheEntry]):
    pass


class Replay(Structure):
    """A shadow's position in its original's log. Times are in nanoseconds.

    Attributes:
        start: With `end`, the unparsed part of `buffer`.
        remaining_size: The bytes of `peer_rank` that the current record still has.
        mark_time: That of the mark that is parsed and not consumed, or 0.
        skipped_count: The earlier marks that are not consumed.
        clock_offset: This rank's clock minus the original's.
        lag: How long after the original the rank has consumed its last mark.
        has_requested: It has asked for more records since the last ones arrived.
    """

    descriptor: int
    buffer: int
    start: int
    end: int
    peer_rank: int
    remaining_size: int
    mark_time: int
    skipped_count: int
    clock_offset: int
    lag: int
    has_lag: bool
    has_start_time: bool
    has_requested: bool
    is_at_end: bool


class Waiter(Structure):
    """A thread that has slept in its present wait, or 0. Never freed, so reads need no mutex."""

    next: "Waiter"
    tid: int


class Plane(Structure):
    """The data plane of one process.

    Attributes:
        mutex: A `pthread_mutex_t`. `condition` is a `pthread_cond_t`.
        first_descriptor: The engine moves each of its descriptors to this number or above.
        notice_count: The notices that the supervisor has queued.
        wake_count: Rises when the supervisor has changed `limit`.
        is_stopping: The rank asks to be parked in its present or its next communicating call.
        missing_key: What a `CACHE_REQUEST` asks for.
        key_words: The key of the memo that the running call has missed, if `key_word_count` > 0.
        handled_call: A copy of the call of a `CALL_REQUEST` or an `ERROR_REQUEST`.
        orphans: Active requests that the program no longer has.
        has_only_orphan_sends: No orphan has a result or a callback, so none has to end promptly.
        callback_count: The requests with `needs_callback`.
        due_callbacks: Those of generalized requests that the running call must run at its end.
        synchronous_count: Numbers the synchronous sends, and those that can be cancelled.
        error: The first error of the running call, with `error_value`.
        error_communicator: The handle whose error handler applies.
        has_sleeper: A thread sleeps on the epoll set, until `interrupt` is written.
        waiter_count: The other sleeping threads, which wait for `condition`.
        progress_tid: The client's thread that serves windows, once it has called the engine.
        final_communicator: Carries the barrier of MPI_Finalize.
    """

    heap: Inline[Heap]
    engine: Inline[Engine]
    mutex: Inline[Words]
    condition: Inline[Words]
    client: Client
    entry_address: int
    arena_size: int
    first_descriptor: int
    failure_message: int
    control_descriptor: int
    notice_descriptor: int
    notice_count: Atomic[int]
    handled_notice_count: int
    wake_count: Atomic[int]
    handled_wake_count: int
    is_stopping: Atomic[int]
    replay: Replay
    buckets: Buckets
    missing_key: Inline[Key]
    memo_buckets: MemoBuckets
    key_words: Int64Array
    key_word_count: int
    key_bucket_index: int
    changed_states: Atomic[int]
    handled_call: Inline[Call]
    handled_arguments: Int64Array
    requests: Requests
    request_count: int
    unused_request: Request
    orphans: Request
    has_only_orphan_sends: bool
    deferred_scan_count: int
    callback_count: int
    due_callbacks: RequestCallbacks
    window_count: int
    synchronous_count: int
    error: int
    error_value: int
    error_communicator: int
    rank_count: int
    uses_tree_order: bool
    has_fused_products: bool
    is_oversubscribed: bool
    is_blocked: bool
    has_sleeper: bool
    is_interrupted: bool
    interrupt: int
    waiter_count: int
    first_waiter: Inline[Waiter]
    progress_tid: int
    step: Word
    limit: Word
    final_communicator: Communicator
