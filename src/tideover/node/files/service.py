"""The agent's side of one instance's file servers."""

import socket
from collections.abc import Callable

from tideover.checkpoint.piece import PieceLabel
from tideover.filesystem.references import FileReference
from tideover.filesystem.settings import FileServerSettings
from tideover.node.cache.buffers import Buffer
from tideover.node.connections.requests import FileRequest
from tideover.node.context import NodeContext
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import Failure, Plan


class FileService:
    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        group: int,
        plan: Plan,
        fail: Callable[[Failure], None],
    ) -> None:
        raise NotImplementedError

    def start_server(
        self, piece: tuple[Buffer, int] | None, checkpoint_id: str = ""
    ) -> tuple[FileServerSettings, int]:
        raise NotImplementedError

    async def wait_until_ready(self) -> None:
        raise NotImplementedError

    def attach(self, generation: Epoch) -> None:
        raise NotImplementedError

    def detach(self) -> None:
        raise NotImplementedError

    def apply_plan(self, plan: Plan) -> None:
        raise NotImplementedError

    def is_expected(self, request: FileRequest) -> bool:
        raise NotImplementedError

    def accept(self, connection: socket.socket, request: FileRequest) -> None:
        raise NotImplementedError

    async def take_snapshot(
        self, label: PieceLabel, step: int, references: list[FileReference]
    ) -> tuple[Buffer, int]:
        raise NotImplementedError

    async def save_evidence(self) -> str:
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError
