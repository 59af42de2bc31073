"""One instance's part of the shared output directory: serves its ranks and the other instances."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import msgspec

from tideover.agent.connections import requests
from tideover.agent.context import NodeContext
from tideover.agent.ranks.rank_links import RankLinks
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.shared_output.catalog_server import CatalogServer
from tideover.agent.shared_output.peers import Peers
from tideover.agent.shared_output.rank_view import RankView
from tideover.agent.tasks import run_in_thread
from tideover.errors import ProgramError
from tideover.output.manifest import Transfers
from tideover.output.outside_links import copy_outside_targets
from tideover.output.sharing.client import MAX_REQUEST_BYTES, AccessRequest
from tideover.output.sharing.view import OutputView
from tideover.protocol.messages import Failure
from tideover.system_calls import open_socket_address

_access_decoder = msgspec.msgpack.Decoder(AccessRequest)


class SharedOutput:
    """Exists from the return of `job.run`. Any loss from then on relaunches all instances."""

    def __init__(
        self,
        context: NodeContext,
        instance_id: str,
        ranks: list[RankProcess],
        links: RankLinks,
        fail: Callable[[Failure], None],
    ) -> None:
        self._context, self._links, self._fail = context, links, fail
        self._tasks: set[asyncio.Task[Any]] = set()
        peers, parameters = Peers(context, instance_id, links), context.settings.parameters
        self._catalog = CatalogServer(peers, parameters.group_count, parameters.group_size)
        directory = ranks[0].output_directory.parent
        self._ranks = {
            rank.rank: RankView(
                context,
                peers,
                OutputView(rank.rank, rank.output_directory, directory / f"ceded-{rank.rank}"),
            )
            for rank in ranks
        }
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with open_socket_address(directory) as address:
            listener.bind(address)
            Path(address).chmod(0o600)
        listener.listen(socket.SOMAXCONN)
        listener.setblocking(False)
        self._start(self._accept_accesses(listener))

    def close(self) -> None:
        """Cancel all work."""
        for task in self._tasks:
            task.cancel()

    def serve(self, connection: socket.socket, request: requests.SharedOutputRequest) -> None:
        """Answer another instance's call in the background."""

        async def reply() -> None:
            with connection, contextlib.suppress(OSError):  # The caller repeats the call.
                is_current = request.generation == self._links.generation
                answer = await self._answer(request.call) if is_current else None
                await self._context.network.reply(connection, answer)

        self._start(reply())

    def is_placeholder(self, rank: int, file: Path) -> bool:
        """Return whether `file` stands for another rank's file, and lacks its contents."""
        return self._ranks[rank].view.find_source(file) is not None

    async def finish(self) -> dict[int, Transfers]:
        """Leave only each rank's own files in its directory, after all ranks have exited."""
        transfers = {}
        for rank, rank_view in self._ranks.items():
            placeholders, transfers[rank] = await run_in_thread(rank_view.view.finish)
            if self._context.settings.program.model is None:  # A model's inputs are links.
                await run_in_thread(copy_outside_targets, rank_view.view.root)
            for file in placeholders:
                if not await rank_view.fetch_contents(file):
                    raise ProgramError(
                        f"output file {file.name!r} of rank {rank} is a hard link to a file that "
                        "another rank has replaced; copy the file instead"
                    )
        return transfers

    async def _accept_accesses(self, listener: socket.socket) -> None:
        with listener:
            while True:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                self._start(self._prepare_access(connection))

    async def _prepare_access(self, connection: socket.socket) -> None:
        with connection:
            data = await asyncio.get_running_loop().sock_recv(connection, MAX_REQUEST_BYTES)
            if not data:
                return
            request = _access_decoder.decode(data)
            try:
                await self._ranks[request.rank].prepare_access(request)
            except OSError as error:
                message = (
                    f"rank {request.rank} cannot get output path {request.path!r} from the other "
                    f"ranks after job.run: {error}"
                )
                self._fail(Failure("error", message))
                await asyncio.Event().wait()  # The call must not proceed on a placeholder.

    async def _answer(self, call: requests.SharedOutputCall) -> object:
        match call:
            case requests.CatalogCall():
                return await self._catalog.answer(call)
            case requests.HeldPathsCall():
                listings = []
                for rank, rank_view in self._ranks.items():
                    rank_view.is_catalogued = True
                    listings.append((rank, *await run_in_thread(rank_view.view.list_held_paths)))
                return listings
            case requests.DescribeCall():
                pairs = [(self._ranks[holding.ranks[0]], holding) for holding in call.holdings]
                if any(rank_view.is_acquiring(holding) for rank_view, holding in pairs):
                    return None
                return await run_in_thread(
                    lambda: [rank_view.view.describe(item.path) for rank_view, item in pairs]
                )
            case requests.CedeCall():
                rank_view = self._ranks[call.holding.ranks[0]]
                is_updating = rank_view.view.is_updating(call.holding.path)
                if is_updating or rank_view.is_acquiring(call.holding):
                    return None
                return [rank_view.view.cede(call.holding.path, is_copied=call.is_copied)]
            case requests.CompletionCall():
                return (self._ranks[call.rank].view.is_complete(call.path, call.barrier_count),)
            case requests.BlockCall():
                rank_view = self._ranks[call.source.rank]
                view, data = rank_view.view, None
                if await rank_view.fetch_contents(view.locate_file(call.source)):
                    data = await run_in_thread(view.read_block, call.source, call.offset, call.size)
                return (data,)

    def _start(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._context.tasks.start(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
