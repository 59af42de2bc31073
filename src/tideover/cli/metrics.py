"""`tideover metrics`."""

import signal
from typing import Annotated

import typer

from tideover.cli.job_lookup import open_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    parse_listen_address,
)
from tideover.errors import ConfigurationError

DEFAULT_ADDRESS = "127.0.0.1:9464"


def serve_metrics(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where to listen. Port 0 is any free port.")
    ] = DEFAULT_ADDRESS,
    token_file: TokenFileOption = None,
) -> None:
    """Serve a job's Prometheus metrics until SIGINT or SIGTERM, and print their URL."""
    from prometheus_client import CollectorRegistry, start_http_server

    from tideover.admin.metrics import JobCollector

    host, port = parse_listen_address(listen)
    job_name, client = open_job(store, job, token_file)
    client.read_status()  # A missing or wrong token is an error now, not a gap in the metrics.
    client.store.has_long_timeouts = False
    registry = CollectorRegistry()
    registry.register(JobCollector(job_name, client))
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {listen}: {error.strerror}") from error
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        print(f"http://{listen.rpartition(':')[0]}:{server.server_port}/metrics", flush=True)
        while True:
            signal.pause()
    except KeyboardInterrupt:
        server.shutdown()
