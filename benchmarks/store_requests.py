"""The file server's CPU time for each kind of small request, with many clients at once.

python -m benchmarks.store_requests [--clients 128] [--directory PATH]
"""

import argparse
import os
import secrets
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from tempfile import TemporaryDirectory

import psutil

from benchmarks.runs import PYTHON
from tideover.store.file_server.client import FileServerStore

PREFIX = "events/node/run"
DATA = bytes(1000)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--requests", type=int, default=1000, help="of each kind")
    parser.add_argument("--directory", help="the parent of the store; default: $TMPDIR")
    options, token = parser.parse_args(), secrets.token_hex(16)
    with (
        TemporaryDirectory(dir=options.directory) as directory,
        ThreadPoolExecutor(options.clients) as executor,
        psutil.Popen(
            [PYTHON, "-m", "tideover", "store", "serve", directory, "--listen=127.0.0.1:0"],
            env=os.environ | {"TIDEOVER_TOKEN": token},
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        ) as server,
    ):
        store = FileServerStore(server.stdout.readline().strip(), "job", token)
        store.create_root()
        requests = {
            "put": lambda index: store.put(f"{PREFIX}/{index}", DATA),
            "get": lambda index: store.get(f"{PREFIX}/{index}"),
            "get of an absent key": lambda index: store.get(f"{PREFIX}/absent-{index}"),
            "create of an existing key": lambda _: store.create(f"{PREFIX}/0", DATA),
        }
        try:
            for name, send_request in requests.items():
                start_time, start_seconds = time.monotonic(), sum(server.cpu_times()[:2])
                count = len(list(executor.map(send_request, range(options.requests))))
                seconds = sum(server.cpu_times()[:2]) - start_seconds
                rate = count / (time.monotonic() - start_time)
                print(f"{name}: {1000 * seconds / count:.2f} CPU ms, {rate:.0f} a second")
        finally:
            server.terminate()


if __name__ == "__main__":
    main()
