"""One node's upload to a bucket that answers 503 above that node's share of 3,500 writes/s.

    python benchmarks/throttled_bucket.py --nodes 64

The bucket is a mock on loopback that discards the data. See journal/s3-service.md.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import MethodType, SimpleNamespace

from tideover.agent.cache.store_transfer import Upload
from tideover.agent.context import NodeContext
from tideover.errors import StoreError
from tideover.store.checkpoints import PieceEntry
from tideover.store.digests import compute_piece_digest
from tideover.store.location import open_store
from tideover.store.s3_settings import PART_SIZE
from tideover.store.throttle import TokenBucket

PREFIX_WRITES_PER_SECOND = 3500
HEARTBEAT_SECONDS = 1.0
COUNTERS = {name: multiprocessing.Value("i") for name in ("pieces", "accepted", "throttled")}


class ThrottlingServer(ThreadingHTTPServer):
    """Admits writes from a token bucket that holds one second's worth."""

    request_queue_size = 256

    def __init__(self, rate, refused_share):
        super().__init__(("127.0.0.1", 0), Handler)
        self._rate, self._tokens, self._updated_at = rate, rate, time.monotonic()
        self._refused_share = refused_share
        self._lock = threading.Lock()

    def admit_write(self):
        with self._lock:
            now = time.monotonic()
            self._tokens = min(self._rate, self._tokens + (now - self._updated_at) * self._rate)
            self._updated_at = now
            is_admitted = self._tokens >= 1 and random.random() >= self._refused_share
            self._tokens -= is_admitted
            COUNTERS["accepted" if is_admitted else "throttled"].value += 1
            return is_admitted

    def handle_error(self, *_):
        pass


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def respond(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = 200, b"<Result><UploadId>1</UploadId><ETag>1</ETag></Result>"
        if not self.server.admit_write():
            status, body = 503, b"<Error><Code>SlowDown</Code></Error>"
        elif self.command == "POST" and "uploadId" in self.path:
            with COUNTERS["pieces"].get_lock():
                COUNTERS["pieces"].value += 1
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(body)

    do_DELETE = do_POST = do_PUT = respond

    def log_message(self, *_):
        pass


async def upload_bundle(store, part_count, seconds):
    """Upload a bundle that has more pieces than can be stored in `seconds`."""
    data = memoryview(os.urandom(PART_SIZE) * part_count)
    entries = asyncio.get_running_loop().create_future()
    entries.set_result([PieceEntry(len(data), compute_piece_digest(data))] * 1000)
    context = SimpleNamespace(
        store=store,
        job_id="job",
        cache=SimpleNamespace(cores=SimpleNamespace(list_cpus=list, rotate_thread=lambda _: None)),
        outbound=TokenBucket(None),
        settings=SimpleNamespace(parameters=SimpleNamespace(heartbeat_seconds=HEARTBEAT_SECONDS)),
        save_events=lambda: asyncio.sleep(0),
        report_store_error=lambda error: None,
    )
    context.call_store = MethodType(NodeContext.call_store, context)
    bundle = SimpleNamespace(
        key=("1-0-1", 0), entries=entries, byte_counts=[len(data)] * 1000, get_view=lambda _: data
    )
    task = asyncio.create_task(Upload(context, bundle, TokenBucket(None)).run())
    end_time, failures = time.monotonic() + seconds, []
    while time.monotonic() < end_time and not task.done():
        try:
            await asyncio.to_thread(store.put, "heartbeat", b"1")
            failures.append(False)
        except StoreError:
            failures.append(True)
        await asyncio.sleep(HEARTBEAT_SECONDS)
    counts = ", ".join(f"{value.value} {name}" for name, value in COUNTERS.items())
    print(f"{counts}, {sum(failures)} of {len(failures)} heartbeats failed", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--parts", type=int, default=50, help="Parts of 8 MiB in a piece.")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument(
        "--refused-share", type=float, default=0, help="Of the writes, refused at any rate."
    )
    options = parser.parse_args()
    rate = PREFIX_WRITES_PER_SECOND / options.nodes
    server = ThrottlingServer(rate, options.refused_share)
    process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
    process.start()
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy-id",
        AWS_SECRET_ACCESS_KEY="dummy-secret",
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}",
        AWS_EC2_METADATA_DISABLED="true",
    )
    print(f"at most {rate * options.seconds / (options.parts + 2):.0f} pieces: ", end="")
    try:
        store = open_store("s3://bucket", "job")
        asyncio.new_event_loop().run_until_complete(
            upload_bundle(store, options.parts, options.seconds)
        )
    finally:
        process.kill()
    os._exit(0)  # The upload's threads are still retrying.


if __name__ == "__main__":
    main()
