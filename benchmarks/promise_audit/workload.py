"""A program with uneven load that reports every step over a loopback TCP connection.

Usage: workload.py SEED STEP_COUNT. The port and the step duration do not affect the result, so they
come from AUDIT_PORT and AUDIT_STEP_SECONDS.
"""

import json
import os
import socket
import sys
import time

import numpy as np
import xxhash

import tideover

# Just above 4 MiB, the smallest size for zero-copy capture, and not a multiple of the page size.
LARGE_ITEM_COUNT = 530_001

seed, step_count = map(int, sys.argv[1:])
step_seconds = float(os.environ["AUDIT_STEP_SECONDS"])
recorder = socket.create_connection(("127.0.0.1", int(os.environ["AUDIT_PORT"])))
job = tideover.init()
comm = job.comm
rank = comm.rank
left, right = (rank - 1) % comm.size, (rank + 1) % comm.size
subcommunicator = comm.Split(rank % 3, -rank)
is_large = (rank + seed) % 4 == 0
generator = np.random.default_rng([seed, rank])
field = generator.random(100_000 if is_large else 500) * comm.bcast(generator.random() + 1)
# A shadow replays only the steps that write no file.
is_frequent_writer = rank % 3 == 0
item_count = LARGE_ITEM_COUNT if is_large else 100
levels = [job.create_array(item_count, float) for _ in range(2)]
state = {
    "constant": generator.random(item_count),
    "rarely_changed": np.zeros(item_count),
    "level": levels[0],
    "current": field,
    "previous": field.copy(),
    "view": field[3::7],
    "generator": generator,
    "history": [],
    "total": 0.0,
}
directory = job.output_directory
log = open(directory / f"log_{rank}.txt", "a")  # noqa: SIM115
print("header", file=log)
print(f"rank {rank} set-up")


def compute_digest(*values):
    digest = xxhash.xxh3_64()
    for value in values:
        digest.update(np.ascontiguousarray(value))
    return digest.intdigest()


def compute_state_digest():
    arrays = [state[key] for key in ("current", "previous", "view")]
    aliasing = [np.may_share_memory(first, second) for first in arrays for second in arrays]
    text = repr((list(state), state["generator"].bit_generator.state, state["history"]))
    arrays += [state[key] for key in ("constant", "rarely_changed", "level")]
    aliasing.append(state["level"] is levels[0])
    return compute_digest(*arrays, aliasing, state["total"], text.encode())


def send_record(step, **fields):
    origin = {"rank": rank, "pid": os.getpid(), "node_pid": os.getpgrp(), "time": time.time()}
    recorder.sendall(json.dumps({"step": step, **origin, **fields}).encode() + b"\n")


def write_files(step, total):
    print(step, total.hex(), file=log)
    (directory / f"latest_{rank}.bin").write_bytes(state["current"][: 1 + step % 97].tobytes())
    if step % 50 == 0:
        (directory / f"at_{step}").mkdir()
        np.save(directory / f"at_{step}" / f"field_{rank}.npy", state["view"])
    if step % 30 == 0:
        (directory / f"temporary_{rank}").write_text(str(step))
    elif step % 60 == 11:
        (directory / f"temporary_{rank}").rename(directory / f"renamed_{rank}")
    elif step % 60 == 41:
        (directory / f"temporary_{rank}").unlink()


def advance_level(state, step):
    """Compute the next level in a discarded array, after a write to the one that was captured."""
    source = state["level"]
    source[step * 4099 % item_count] += state["total"] % 1
    if step % 13 == 6:
        return
    target = levels[1] if source is levels[0] else levels[0]
    job.discard(target)
    np.subtract(state["constant"], source, out=target)
    state["level"] = target
    if step % 17 == 0:
        state["rarely_changed"][step // 34 * 100_003 % item_count] = step % 34 == 0


def advance(state, step):
    send_record(step, kind="start", state=compute_state_digest())
    advance_level(state, step)
    current = state["current"]
    sent = np.resize(current[step % 100 :], 40_000 if step % 9 == 0 else 64)
    received = np.empty_like(sent)
    requests = [comm.Irecv(received, left, step % 5), comm.Isend(sent, right, step % 5)]
    print(f"rank {rank} step {step} starts")
    time.sleep(step_seconds * (1 if is_large else 0.1))
    for request in requests:
        request.Wait()
    operand = float(current.sum() * 10.0 ** state["generator"].integers(-8, 8))
    total = comm.allreduce(operand)
    partial_sums = np.empty(16)
    subcommunicator.Allreduce(current[:16].copy(), partial_sums)
    current[:64] += received[:64] + total % 1 + comm.scan(operand) % 1
    current[64:80] += partial_sums
    current *= 0.37
    current += 0.25 * state["previous"] + state["generator"].random()
    state["view"] *= 0.999
    if step % 7 == 3:
        state["previous"] = current
    elif step % 7 == 5:
        state["previous"] = current.copy()
    else:
        state["current"], state["previous"] = state["previous"], current
    state["total"] = total
    state["history"] = [*state["history"][-(1 + step % 11) :], (step, total)]
    if state.pop("transient", None) is None:
        state["transient"] = step
    if is_frequent_writer:
        write_files(step, total)
    elif step % 150 == 0:
        print(step, total.hex(), file=log)
    print(f"rank {rank} step {step} total {total.hex()}")
    send_record(
        step,
        kind="end",
        sent=compute_digest(sent),
        received=compute_digest(received),
        operand=operand,
        total=total,
        partial_sums=compute_digest(partial_sums),
    )


job.run(advance, state, step_count=step_count)
digests = comm.allgather(compute_state_digest())
(directory / f"final_{rank}.json").write_text(json.dumps(digests))
print("footer", file=log)
print(f"rank {rank} final {digests}")
