"""The time from the capture of the final output until `output/` is complete, and its requests.

python -m benchmarks.publication [--store directory|server|minio] [--latency 0.1] COUNTxBYTES...

The ranks write the files at their end, and each file is checked. `--latency` delays each request
in a proxy, which also counts them. `BENCHMARK_PYTHON` selects the version, and the server's too.
"""

import argparse
import asyncio
import contextlib
import hashlib
import os
import random
import re
import secrets
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.runs import JOB_NAME, PYTHON
from tests.store.minio import BUCKET, run_minio
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store

BLOCK_BYTES = 1 << 20
PROGRAM = """
import random, sys
from mpi4py import MPI
comm, block = MPI.COMM_WORLD, random.Random(0).randbytes(1 << 20)
sizes = [int(s) for c, s in (item.split("x") for item in sys.argv[1:]) for _ in range(int(c))]
for index in range(comm.rank, len(sizes), comm.size):
    with open(f"file-{index}", "wb") as file:
        for offset in range(0, sizes[index], len(block)):
            size = min(len(block), sizes[index] - offset)
            file.write((b"%d %d " % (index, offset) + block[:size])[:size])
"""


class DelayingProxy:
    """Forwards to `url` on loopback. `requests` has the time and the kind of each request."""

    def __init__(self, url, latency_seconds):
        self.requests, self._latency_seconds = [], latency_seconds
        self._port, loop = int(url.rpartition(":")[2]), asyncio.new_event_loop()
        start = asyncio.start_server(self._serve, "127.0.0.1", limit=BLOCK_BYTES, backlog=4096)
        self._server = loop.run_until_complete(start)
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _serve(self, reader, writer):
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", self._port)
        await asyncio.gather(
            self._forward(reader, store_writer), self._forward(store_reader, writer)
        )

    async def _forward(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(BLOCK_BYTES):
                if match := re.match(rb"(GET|PUT|POST|HEAD|DELETE) (/\S*) HTTP", data):
                    target = re.sub(r"/[0-9a-f-]+(?=/)|[0-9a-f-]{3,}\b|\d+", "", match[2].decode())
                    self.requests.append((time.time(), f"{match[1].decode()} {target[:80]}"))
                    await asyncio.sleep(self._latency_seconds)
                writer.write(data)
                await writer.drain()


@contextlib.contextmanager
def serve_store(kind, directory):
    """Yield the server's URL, or None."""
    if kind == "minio":
        with run_minio(directory) as minio:
            os.environ.update(minio.variables)
            yield minio.url
    elif kind == "server":
        command = [PYTHON, "-m", "tideover", "store", "serve", directory, "--listen=127.0.0.1:0"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as server:
            try:
                yield server.stdout.readline().strip()
            finally:
                server.terminate()
    else:
        yield None


def check_output(store, sizes):
    block = random.Random(0).randbytes(BLOCK_BYTES)
    assert len(store.list_keys("output")) == len(sizes)
    for index, size in enumerate(sizes):
        expected, actual = hashlib.md5(), hashlib.md5()
        for offset in range(0, size, BLOCK_BYTES):
            byte_count = min(BLOCK_BYTES, size - offset)
            expected.update((b"%d %d " % (index, offset) + block[:byte_count])[:byte_count])
        for data in store.get_stream(f"output/file-{index}"):
            actual.update(data)
        assert actual.digest() == expected.digest(), index


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="such as 3072x160")
    parser.add_argument("--store", choices=["directory", "server", "minio"], default="server")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--latency", type=float, help="in seconds")
    parser.add_argument("--directory", help="the parent of the store; default: $TMPDIR")
    parser.add_argument("--verbose", action="store_true", help="print the requests by kind")
    options = parser.parse_args()
    os.environ["TIDEOVER_TOKEN"] = token = secrets.token_hex(16)
    pairs = (map(int, item.split("x")) for item in options.files)
    sizes = [size for count, size in pairs for _ in range(count)]
    with (
        TemporaryDirectory(dir=options.directory) as directory,
        serve_store(options.store, store_path := Path(directory, "store")) as url,
    ):
        (launch_path := Path(directory, "run")).mkdir()
        (launch_path / "model.py").write_text(PROGRAM)
        proxy = DelayingProxy(url, options.latency) if url and options.latency is not None else None
        location, environment = proxy.url if proxy else url or store_path, dict(os.environ)
        if options.store == "minio":
            environment["AWS_ENDPOINT_URL"], location = location, f"s3://{BUCKET}"
        command = [PYTHON, "-m", "tideover", "run", "-n", options.nodes, "--nodes", options.nodes]
        command += ["--spares", 0, "--store", location, "--job", JOB_NAME, PYTHON, "model.py"]
        start_time = time.time()
        result = subprocess.run(
            [*map(str, command), *options.files],
            cwd=launch_path,
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        wall_seconds = time.time() - start_time
        assert result.returncode == 0, result.stderr[-4000:]
        store = open_store(
            location if options.store == "minio" else str(store_path), JOB_NAME, token
        )
        check_output(store, sizes)
        events = read_events(store)
    first_time = next(e.time for e in events if getattr(e, "phase", None) == "final_output")
    last_time = next(e.time for e in events if isinstance(e, history.OutputCompleted))
    seconds, requests = last_time - first_time, proxy.requests if proxy else []
    kinds = Counter(kind for at, kind in requests if first_time <= at <= last_time)
    print(
        f"publication {seconds:.2f} s, {sum(sizes) / seconds / 1e6:.0f} MB/s"
        + (f", {kinds.total()} requests" if proxy else "")
        + f"; whole job {wall_seconds:.1f} s; load {os.getloadavg()[0]:.0f}"
    )
    for kind, count in kinds.most_common(25 if options.verbose else 0):
        print(f"{count:7} {kind}")


if __name__ == "__main__":
    main()
