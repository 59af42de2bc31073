"""The file server: a directory of jobs behind an authenticated, throttled S3 endpoint."""

import asyncio
import os
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

from aiohttp import web

from tideover.errors import ConfigurationError
from tideover.store.directory import DirectoryStore
from tideover.store.file_server.replies import ReplyLog
from tideover.store.file_server.requests import RequestHandler, ServerState
from tideover.store.file_server.signature import derive_secret_key
from tideover.store.throttle import FairThrottle
from tideover.support.listener import create_listener

_UPLOAD_IDLE_SECONDS = 900
_EXPIRY_INTERVAL_SECONDS = 60
_SHUTDOWN_TIMEOUT_SECONDS = 0.2


class FileServer:
    """Serves `directory`, so that `open_store` finds the same jobs under its URL and its path.

    Uploads and downloads together are limited to `bandwidth_bytes_per_second`. Do not run it on
    uvloop, which accepts one connection in each iteration, so that a busy server admits no client.
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        token: str,
        bandwidth_bytes_per_second: float | None = None,
    ) -> None:
        if not token:
            raise ConfigurationError("the file server's token must not be empty")
        self.is_available = True
        """While False, new requests and running transfers fail."""
        self._directory = Path(directory).absolute()
        self._secret_key = derive_secret_key(token)
        self._bandwidth_bytes_per_second = bandwidth_bytes_per_second
        self._bandwidth_factor = 1.0
        self._throttle = FairThrottle(bandwidth_bytes_per_second)
        self._exit_stack = AsyncExitStack()

    @property
    def bandwidth_factor(self) -> float:
        """Scales the bandwidth, for running transfers too. It has no effect without a limit."""
        return self._bandwidth_factor

    @bandwidth_factor.setter
    def bandwidth_factor(self, factor: float) -> None:
        if not factor > 0:
            raise ValueError(f"bandwidth_factor must be positive, not {factor}")
        self._bandwidth_factor = factor
        if self._bandwidth_bytes_per_second is not None:
            self._throttle.set_rate(self._bandwidth_bytes_per_second * factor)

    async def start(self, host: str = "127.0.0.1", port: int = 0) -> str:
        """Create the directory if it is missing, listen, and return the URL."""
        async with AsyncExitStack() as stack:
            listener = stack.enter_context(await asyncio.to_thread(create_listener, host, port))
            await asyncio.to_thread(DirectoryStore(self._directory).create_root)
            replies = ReplyLog(self._directory)
            await asyncio.to_thread(replies.load_replies)
            state = ServerState(
                self._directory,
                self._secret_key,
                self._throttle,
                lambda: self.is_available,
                replies,
            )
            stack.push_async_callback(asyncio.to_thread, _release_state, state)
            stack.callback(state.binding.release_threads)
            stack.callback(asyncio.create_task(_expire_uploads(state)).cancel)

            async def handle_request(request: web.BaseRequest) -> web.StreamResponse:
                return await RequestHandler(state, request).respond()

            server = web.Server(
                handle_request, access_log=None, auto_decompress=False, read_bufsize=512 << 10
            )
            runner = web.ServerRunner(server, shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            port = listener.getsockname()[1]
            await web.SockSite(runner, listener, backlog=4096).start()
            self._exit_stack = stack.pop_all()
        return f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"

    async def stop(self) -> None:
        """Close all connections and discard incomplete uploads."""
        await self._exit_stack.aclose()


async def _expire_uploads(state: ServerState) -> None:
    """Discard the multipart uploads of clients that were killed, and old replies."""
    while True:
        await asyncio.sleep(_EXPIRY_INTERVAL_SECONDS)
        with suppress(OSError):
            await asyncio.to_thread(state.replies.delete_expired_replies)
        for upload_id, upload in list(state.uploads.items()):
            if time.monotonic() - upload.last_use_time > _UPLOAD_IDLE_SECONDS:
                state.uploads.pop(upload_id, None)
                await asyncio.to_thread(upload.abort)


def _release_state(state: ServerState) -> None:
    state.small_executor.shutdown()
    state.bulk_executor.shutdown()
    state.copy_executor.shutdown()
    state.batch_executor.shutdown()
    state.listing_executor.shutdown()
    for upload in state.uploads.values():
        upload.abort()
