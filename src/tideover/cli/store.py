"""`tideover store`: the file server."""

import asyncio
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from tideover.cli.options import parse_listen_address
from tideover.support.job_token import (
    TOKEN_VARIABLE,
    get_default_token_file,
    get_environment_token,
    load_or_create_token,
)
from tideover.support.notice_signals import ignore_scheduler_signals
from tideover.support.units import format_size, parse_rate

app = typer.Typer(no_args_is_help=True)


@app.callback()
def describe_group() -> None:
    """Provide shared storage for jobs."""


@app.command("serve")
def serve_directory(
    directory: Annotated[Path, typer.Argument(help="Holds one subdirectory per job.")],
    bandwidth: Annotated[
        str | None,
        typer.Option(
            metavar="RATE", help="Limit on all transfers together, such as 100MB/s or 25Gbit/s."
        ),
    ] = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Address to listen on. Port 0 picks one.")
    ] = "127.0.0.1:9000",
    token_file: Annotated[
        Path | None,
        typer.Option(help="Private file with the token, created if missing. TIDEOVER_TOKEN wins."),
    ] = None,
) -> None:
    """Serve DIRECTORY until SIGINT or SIGTERM, and print its URL for --store."""
    # Imported here, so that other commands do not load aiohttp.
    from tideover.store.file_server.server import FileServer

    host, port = parse_listen_address(listen)
    bytes_per_second = None if bandwidth is None else parse_rate(bandwidth)
    server = FileServer(directory, load_or_create_token(token_file), bytes_per_second)
    limit = (
        "no bandwidth limit" if bytes_per_second is None else f"{format_size(bytes_per_second)}/s"
    )
    token_source = (
        TOKEN_VARIABLE if get_environment_token() else token_file or get_default_token_file()
    )

    async def serve_until_signal() -> None:
        stop_event = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
        url = await server.start(host, port)
        try:
            print(
                f"Serving {directory} ({limit}). The token is in {token_source}.", file=sys.stderr
            )
            print(url, flush=True)
            await stop_event.wait()
        finally:
            await server.stop()

    ignore_scheduler_signals()  # The agents' final save needs the server.
    asyncio.run(serve_until_signal())
