"""The audited MPI program. Its argument is `halo`, `collective` or `steps`.

Each message and write has a new random token, so undone work differs from its repeat. Each step
ends with a report of its operations, which names the rank's previous report as its parent.

`halo` has no collective in its loop, and its last rank is an I/O server. `collective` has one in
each step, and `steps` runs under `job.run`.
"""

import fcntl
import json
import os
import random
import socket
import struct
import sys
import time
import zlib
from pathlib import Path

from gate import report as query_gate
from mpi4py import MPI
from tokens import TOKEN_LENGTH, create_token, expand_token

STEP_SECONDS = 0.03
GATE_INTERVAL = 10
RECEIVE_DELAY_STEPS = 3
MESSAGE_LENGTHS = [0, 32, 900, 9000, 70_000, 300_000] * 4 + [3_000_000]
HALO_TAG, DELAYED_TAG, END_TAG, SERVER_TAG = range(4)

mode = sys.argv[1]
if mode == "steps":
    import tideover

    job = tideover.init()
world = MPI.COMM_WORLD
rank = world.rank
worker_count = world.size - (mode == "halo")
left, right = (rank - 1) % worker_count, (rank + 1) % worker_count
generator = random.Random(rank)
ballast = bytearray(os.urandom(20_000_000 if rank == 1 else 200_000))
operations, delayed_sends, descriptors = [], [], {}
parent_id = None
window = MPI.Win.Create(register := bytearray(8), comm=world)


def send_report(step):
    global parent_id
    report = {"rank": rank, "step": step, "parent": parent_id, "operations": operations}
    parent_id = report["id"] = create_token()
    data = json.dumps(report).encode()
    with socket.socket() as connection:  # No checkpoint is taken while it is connected.
        connection.connect(("127.0.0.1", int(os.environ["AUDIT_PORT"])))
        connection.sendall(b"%f %s\n" % (time.time(), data))
    operations.clear()


def describe_data(data):
    return [bytes(data[:TOKEN_LENGTH]).decode("latin-1"), len(data), zlib.crc32(data)]


def start_send(destination, tag, length):
    data = expand_token(create_token(), length)
    operations.append(["send", f"{rank}>{destination}:{min(tag, SERVER_TAG)}", describe_data(data)])
    return (world.Issend if generator.random() < 0.2 else world.Isend)(data, destination, tag)


def record_receive(data, status):
    stream = f"{status.source}>{rank}:{min(status.tag, SERVER_TAG)}"
    operations.append(["receive", stream, describe_data(data[: status.Get_count()])])


def receive_message(source, tag):
    message = world.Mprobe(source, tag, status := MPI.Status())
    message.Recv(data := bytearray(status.Get_count()))
    record_receive(data, status)
    return data


def get_descriptor(path, flags=0):
    if path not in descriptors:
        descriptors[path] = os.open(path, os.O_RDWR | os.O_CREAT | flags)
    return descriptors[path]


def list_ranges(writer, step):
    """Return the path, offset and length of each write. `slots.bin` has pages of many writers."""
    return [
        (f"log-{writer}.bin", step * 32, 32),
        ("slots.bin", (step % 8 * worker_count + writer) * 32, 32),
        ("field.bin", (step % 8 * worker_count + writer) * 40_000, 40_000),
        (f"records/{writer}-{step}.bin", 0, 5000),
    ][: 4 if step % 3 == 0 else 2]


def write_files(step):
    for path, offset, length in list_ranges(rank, step):
        data = expand_token(token := create_token(), length)
        if path.startswith("records/"):
            Path(f"temporary-{rank}").write_bytes(data)
            os.replace(f"temporary-{rank}", path)
        else:
            assert os.pwrite(get_descriptor(path), data, offset) == length
        operations.append(["write", f"{path}@{step}/{rank}", [path, offset, token, length]])
    if step % 3 == 0 and step >= 9 and step % 30:
        os.remove(path := f"records/{rank}-{step - 9}.bin")
        operations.append(["remove", path, None])


def read_files(writer, step):
    for path, offset, length in list_ranges(writer, step):
        if not path.startswith("records/"):
            data = os.pread(get_descriptor(path), length, offset)
        else:
            data = Path(path).read_bytes() if os.path.exists(path) else b""
        operations.append(["read", f"{path}@{step}/{writer}", describe_data(data)])


def append_line(path):
    os.write(get_descriptor(path, os.O_APPEND), f"{rank} {(token := create_token())}\n".encode())
    operations.append(["append", path, f"{rank} {token}"])


def swap_registers(step):
    """Exchange a new value with a window's and a locked file's, and increment a counter."""
    new, old = os.urandom(8), bytearray(8)
    target, operation = (0, MPI.REPLACE) if step % 2 else (world.size - 1, MPI.SUM)
    new = new if step % 2 else struct.pack("q", 1)
    window.Lock(target, MPI.LOCK_SHARED)
    window.Fetch_and_op([new, MPI.INT64_T], [old, MPI.INT64_T], target, op=operation)
    window.Unlock(target)
    old_value, new_value = (struct.unpack("q", value)[0] for value in (old, new))
    new_value += 0 if step % 2 else old_value
    operations.append(["swap", f"window {target}", [old_value, new_value]])
    if step % 5 == rank % 5:
        fcntl.lockf(descriptor := get_descriptor("register.bin"), fcntl.LOCK_EX)
        old = os.pread(descriptor, TOKEN_LENGTH, 0).decode()
        os.pwrite(descriptor, (token := create_token()).encode(), 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        operations.append(["swap", "register.bin", [old or 0, token]])


def gather_tokens():
    data = expand_token(create_token(), 32)
    world.Allgather(data, received := bytearray(32 * world.size))
    for peer in range(world.size):
        operations.append(["send", f"{rank}>{peer}:gather", describe_data(data)])
        part = received[32 * peer : 32 * peer + 32]
        operations.append(["receive", f"{peer}>{rank}:gather", describe_data(part)])


def run_step(step):
    """Return whether `step` is the last one."""
    buffers = [bytearray(max(MESSAGE_LENGTHS)) for _ in range(2)]
    requests = [world.Irecv(buffers[0], left, HALO_TAG), world.Irecv(buffers[1], right, HALO_TAG)]
    write_files(step)
    for peer in (left, right):
        requests.append(start_send(peer, HALO_TAG, generator.choice(MESSAGE_LENGTHS)))
    delayed_sends.append(start_send(right, DELAYED_TAG, generator.choice(MESSAGE_LENGTHS)))
    if mode == "halo":
        tag = SERVER_TAG + step % 3
        requests.append(start_send(worker_count, tag, generator.choice(MESSAGE_LENGTHS) + 32))
    time.sleep(STEP_SECONDS * (1 if rank == 1 else generator.random()))
    MPI.Request.Waitall(requests, statuses := [MPI.Status() for _ in requests])
    for data, status in zip(buffers, statuses, strict=False):
        record_receive(data, status)
    read_files(left, step)
    if step >= RECEIVE_DELAY_STEPS:
        receive_message(MPI.ANY_SOURCE, DELAYED_TAG)
    if step > RECEIVE_DELAY_STEPS:
        delayed_sends.pop(0).Wait()
    swap_registers(step)
    append_line("shared.log")
    ballast[generator.randrange(len(ballast))] = step % 256
    if mode != "halo":
        gather_tokens()
    print(f"rank {rank} step {step}", flush=True)
    send_report(step)
    return step % GATE_INTERVAL == 0 and query_gate("step", rank, step // GATE_INTERVAL)


def run_server():
    end_count = message_count = 0
    while end_count < worker_count:
        if receive_message(MPI.ANY_SOURCE, MPI.ANY_TAG):
            append_line("server.log")
            message_count += 1
        else:
            end_count += 1
        if message_count % worker_count == 0:
            send_report(None)


def run_worker():
    if mode == "steps":

        def advance(state, step):
            state["is_last"] = run_step(step)

        job.run(advance, {"is_last": False}, until=lambda state: state["is_last"])
    else:
        step = 0
        while not run_step(step):
            step += 1
    for _ in range(RECEIVE_DELAY_STEPS):
        receive_message(left, DELAYED_TAG)
    MPI.Request.Waitall(delayed_sends)
    if mode == "halo":
        start_send(worker_count, END_TAG, 0).Wait()


os.makedirs("records", exist_ok=True)
run_worker() if rank < worker_count else run_server()
window.Free()
send_report(None)
Path(f"head-{rank}").write_text(parent_id)
