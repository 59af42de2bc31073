"""The first frame on an authenticated connection, which says what the connection is for."""

import msgspec

from tideover.protocol.identifiers import BundleKey, Epoch


class Request(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Base class."""


class ControlRequest(Request, frozen=True):
    """Control messages follow, in both directions."""


class StatusRequest(Request, frozen=True):
    """Answered by the job's status, or by None if the node reaches no coordinator."""


class ForwardedStatusRequest(Request, frozen=True):
    """Answered by the job's status, or by None if the node does not coordinate."""


class StopRequest(Request, frozen=True):
    """Saves and stops the job. Answered like a `ForwardedStatusRequest`."""


class SaveRequest(Request, frozen=True):
    """Answered by a `SaveProgress`, or by None if the node does not coordinate.

    `epoch` is None for a new request, and that of the answer for a repeated one.
    `required_step` is a step that the job is known to have reached. With `counts_collectives` it
    lapses when the program declares its steps, which start at 0 again. `seconds_at_risk` is
    that of the job's status at the call, for a coordinator that follows the loss of all nodes.
    """

    epoch: Epoch | None
    required_step: int
    counts_collectives: bool = False
    seconds_at_risk: float = 0.0


class DrainRequest(Request, frozen=True):
    """Asks the receiving node to leave the job, or withdraws that. Answered by None."""

    is_cancelled: bool


class NonceRequest(Request, frozen=True):
    """Answered by whether the node's store has the object that a starting agent has written."""

    nonce: str


class LogBatchRequest(Request, frozen=True):
    """A part of a batch of the ranks' logs that a node could not write. Answered by None.

    The parts of a batch follow each other, and each but the last has `remaining_bytes`.
    """

    name: str
    data: bytes
    offset: int = 0
    remaining_bytes: int = 0


class RankRequest(Request, frozen=True):
    """The connection is handed to the target rank, once it is in `generation`."""

    generation: Epoch
    source_instance_id: str
    source_rank: int
    target_instance_id: str
    target_rank: int


class FileRequest(Request, frozen=True):
    """The connection is handed to the target's file server, once it is in `generation`."""

    generation: Epoch
    source_instance_id: str
    source_group: int
    target_instance_id: str


class ChunkRequest(Request, frozen=True):
    """Answered by the node's copy of a chunk that is damaged in the store, or by None."""

    digest: bytes


class RankPairsRequest(Request, frozen=True):
    """Answered by each rank of the node's instances of `group` with each of its peers."""

    group: int


class ShadowRequest(Request, frozen=True):
    """Answered by the log of `rank` since `checkpoint_id`, or with None by the file server's."""

    instance_id: str
    checkpoint_id: str
    rank: int | None


class PiecesRequest(Request, frozen=True):
    """Opens one stream of a fetch. `share_index` selects the sender's core.

    `peer_sender` describes what follows.
    """

    key: BundleKey
    share_index: int
    awaits_capture: bool = False  # The sender may not have the bundle yet.


AnyRequest = (
    ControlRequest
    | StatusRequest
    | ForwardedStatusRequest
    | StopRequest
    | SaveRequest
    | DrainRequest
    | NonceRequest
    | LogBatchRequest
    | RankRequest
    | FileRequest
    | ChunkRequest
    | RankPairsRequest
    | ShadowRequest
    | PiecesRequest
)
