"""The first frame on an authenticated connection, which says what the connection is for."""

from typing import Literal

import msgspec

from tideover.output.manifest import ChunkReference
from tideover.output.sharing.catalog import Holding
from tideover.output.sharing.view import Description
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
    `required_step` is a step that the job is known to have reached.
    """

    epoch: Epoch | None
    required_step: int


class DrainRequest(Request, frozen=True):
    """Asks the receiving node to leave the job, or withdraws that. Answered by None."""

    is_cancelled: bool


class NonceRequest(Request, frozen=True):
    """Answered by whether the node's store has the object that a starting agent has written."""

    nonce: str


class LogBatchRequest(Request, frozen=True):
    """A batch of the ranks' logs that an exiting node could not write. Answered by None."""

    name: str
    data: bytes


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


class FenceRequest(Request, frozen=True):
    """A group enters a fence of compiled ranks, or withdraws. Answered by a `FenceResult`."""

    world_id: str
    key: str
    group: int
    entries: dict[str, str] | None


class PiecesRequest(Request, frozen=True):
    """Asks for one of the shares into which `split_parts` divides a bundle.

    `peer_transfer` describes what follows.
    """

    key: BundleKey
    share_index: int


class WaveRequest(Request, frozen=True):
    """The connection becomes a rank's stream to its shadow. The piece's key has `wave_id`."""

    instance_id: str
    generation: Epoch
    wave_id: str
    rank: int


class ManifestRequest(Request, frozen=True):
    """Answered by the output chunks that a rank's last piece refers to and does not contain."""

    rank: int


class ChunkRequest(Request, frozen=True):
    """Answered by the chunk's bytes from the rank's output directory, or by None."""

    rank: int
    reference: ChunkReference


CatalogAction = Literal["look_up", "list", "survey", "add", "acquire"]


class CatalogCall(Request, frozen=True):
    """Answered by a `CatalogAnswer`. A survey skips the first `change_count` changes."""

    action: CatalogAction
    rank: int
    paths: list[str]
    change_count: int
    is_observed: bool


class HeldPathsCall(Request, frozen=True):
    """Answered by the group's `HeldPaths`."""


class DescribeCall(Request, frozen=True):
    """Answered by a list with a `Description`, or None, for each holding."""

    holdings: list[Holding]


class CedeCall(Request, frozen=True):
    """Answered like a `DescribeCall` for one holding."""

    holding: Holding
    is_copied: bool


class CompletionCall(Request, frozen=True):
    """Answered by a tuple with the result of `OutputView.is_complete` on `rank`."""

    rank: int
    path: str
    barrier_count: int


class BlockCall(Request, frozen=True):
    """Answered by a tuple with the bytes, or with None if the file has changed."""

    source: Description
    offset: int
    size: int


SharedOutputCall = (
    CatalogCall | HeldPathsCall | DescribeCall | CedeCall | CompletionCall | BlockCall
)


class SharedOutputRequest(Request, frozen=True):
    """A call after `job.run`. Answered by None if the instance is not ready for it."""

    instance_id: str
    generation: Epoch
    call: SharedOutputCall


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
    | FenceRequest
    | PiecesRequest
    | WaveRequest
    | ManifestRequest
    | ChunkRequest
    | SharedOutputRequest
)
