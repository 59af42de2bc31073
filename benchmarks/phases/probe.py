"""Measures a machine's memory, link and disk while all other machines do the same."""

import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from benchmarks.copy_time import measure_copy_seconds

SUFFIX = ".probe.json"
STREAM_COUNT = 4
BLOCK_BYTES = 4 << 20
COPY_BYTES = 128 << 20
DISK_BYTES = 512 << 20
ROUND_TRIP_COUNT = 500
CONNECT_TIMEOUT_SECONDS = 60


class Probe(msgspec.Struct):
    """Rates are in bytes per second. A machine sends at `link_rate` while it also receives."""

    name: str
    round_trip_seconds: list[float]
    link_rate: float
    copy_rate: float
    disk_rate: float


def read_probes(directory):
    paths = sorted(directory.rglob(f"*{SUFFIX}"))
    if not paths:
        raise SystemExit(f"{directory} has no *{SUFFIX} file")
    return [msgspec.json.decode(path.read_bytes(), type=Probe) for path in paths]


def connect(address):
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def serve_stream(listener):
    """Echo single bytes, and then discard everything."""
    with listener.accept()[0] as connection:
        for _ in range(ROUND_TRIP_COUNT):
            connection.sendall(connection.recv(1))
        buffer = bytearray(BLOCK_BYTES)
        while connection.recv_into(buffer):
            pass


def measure_round_trip(connection):
    start_time = time.perf_counter()
    connection.sendall(b"x")
    connection.recv(1)
    return time.perf_counter() - start_time


def send_until(connection, end_time):
    """Return the number of bytes, once the receiver has read them."""
    block, byte_count = os.urandom(BLOCK_BYTES), 0
    with connection:
        while time.time() < end_time:
            connection.sendall(block)
            byte_count += len(block)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    return byte_count


def measure_link(listen_address, peer_address, start_time, seconds):
    with socket.create_server(listen_address) as listener, ThreadPoolExecutor(16) as executor:
        for _ in range(STREAM_COUNT):
            executor.submit(serve_stream, listener)
        connections = [connect(peer_address) for _ in range(STREAM_COUNT)]
        trips = [measure_round_trip(item) for item in connections for _ in range(ROUND_TRIP_COUNT)]
        time.sleep(max(0, start_time - time.time()))
        start_time = time.time()
        end_times = [start_time + seconds] * STREAM_COUNT
        byte_count = sum(executor.map(send_until, connections, end_times))
        return np.quantile(trips, [0.5, 0.99]).tolist(), byte_count / (time.time() - start_time)


def measure_disk_rate():
    block, start_time = os.urandom(BLOCK_BYTES), time.monotonic()
    with tempfile.TemporaryFile(dir=".", buffering=0) as file:
        for _ in range(DISK_BYTES // BLOCK_BYTES):
            file.write(block)
        os.fsync(file.fileno())
        return DISK_BYTES / (time.monotonic() - start_time)


def run_probe(options):
    link = measure_link(options.listen, options.peer, options.start_time, options.seconds)
    rank_count = options.ranks_per_node
    copy_seconds = min(measure_copy_seconds(rank_count, COPY_BYTES, is_target_shared=False))
    copy_rate = float(rank_count * COPY_BYTES / copy_seconds)
    data = msgspec.json.encode(Probe(options.name, *link, copy_rate, measure_disk_rate()))
    options.output.mkdir(parents=True, exist_ok=True)
    (options.output / f"{options.name}{SUFFIX}").write_bytes(data)
    print(data.decode())
