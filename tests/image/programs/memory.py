"""Programs with shared memory, flags of mappings, System V objects, and numerical libraries."""

import ctypes
import fcntl
import hashlib
import mmap
import multiprocessing
import os
import random
import re
import struct
import time
import zlib
from multiprocessing.shared_memory import SharedMemory
from pathlib import Path

from steps import (
    check_result,
    compute_digest,
    get_error_name,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)

MAP_NORESERVE, MADV_WIPEONFORK = 0x4000, 18
IPC_CREAT, IPC_NOWAIT, IPC_RMID, GETVAL = 0o1000, 0o4000, 0, 12
libc.mmap.restype = libc.shmat.restype = ctypes.c_long
libc.mmap.argtypes = [ctypes.c_long] * 6
libc.mprotect.argtypes = libc.madvise.argtypes = [ctypes.c_long] * 3
worker_total = 0


def map_memory(size, flags, descriptor=-1):
    flags |= mmap.MAP_ANONYMOUS if descriptor < 0 else 0
    return check_result(libc.mmap(0, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, descriptor, 0))


def run_flags():
    """Advice, protections, and sparse reservations that a capture must not fill."""
    advice = (mmap.MADV_HUGEPAGE, mmap.MADV_DONTFORK, mmap.MADV_DONTDUMP, MADV_WIPEONFORK)
    addresses = [map_memory(1 << 22, mmap.MAP_PRIVATE) for _ in advice]
    for address, value in zip(addresses, advice, strict=True):
        libc.madvise(address, 1 << 22, value)  # A kernel can lack huge pages.
    protected = map_memory(8192, mmap.MAP_PRIVATE)
    ctypes.memset(protected, 7, 8192)
    sparse = map_memory(1 << 33, mmap.MAP_PRIVATE | MAP_NORESERVE)
    for step in iterate_steps():
        text = Path("/proc/self/smaps").read_text()
        entries = re.findall(r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", text, re.MULTILINE | re.DOTALL)
        for address in addresses:
            flags = next(flags for _, end, flags in entries if address < int(end, 16))
            record_values(sorted({"hg", "dc", "dd", "wf"}.intersection(flags.split())))
        ctypes.memset(sparse + (step << 30), step + 1, 1)
        record_values([ctypes.string_at(sparse + (index << 30), 1) for index in range(6)])
        check_result(libc.mprotect(protected, 8192, mmap.PROT_READ))
        record_values(compute_digest(ctypes.string_at(protected, 8192)))
        check_result(libc.mprotect(protected, 8192, 0))


def run_repeated_pages():
    """64 MiB of one page, and 64 MiB of zeros that were written."""
    data = bytearray(b"\1" * 4096 + bytes(4096)) * (1 << 14)
    for step in iterate_steps(2):
        data[step * 5000] = 2
        record_values(hashlib.sha1(data).hexdigest())


def run_random_pages(mebibytes):
    data = bytearray(random.Random(1).randbytes(1 << 20) * int(mebibytes))
    for index in range(0, len(data), 4096):
        struct.pack_into("Q", data, index, index)
    for _ in iterate_steps(2):
        record_values(zlib.crc32(data))


def run_memory_files():
    """Memory files with and without a descriptor, and shared anonymous memory, in two processes."""
    descriptor, sealed = (
        os.memfd_create(name, os.MFD_ALLOW_SEALING) for name in ("data", "sealed")
    )
    os.write(descriptor, b"x" * 5000)
    os.write(sealed, b"constant")
    fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_GROW)
    closed = os.memfd_create("closed")
    os.ftruncate(closed, 1 << 20)
    addresses = [
        map_memory(4096, mmap.MAP_SHARED, descriptor),
        map_memory(1 << 24, mmap.MAP_SHARED),
    ]
    addresses += [map_memory(1 << 20, mmap.MAP_SHARED, closed) for _ in range(2)]
    os.close(closed)
    requests, replies = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.close(requests[1])
        while request := os.read(requests[0], 1):
            for address in addresses[:3]:
                ctypes.memset(address + request[0], request[0] + 1, 1)
            os.write(replies[1], request)
        os._exit(0)
    for step in iterate_steps():
        os.write(requests[1], bytes([step]))
        os.read(replies[0], 1)
        record_values([ctypes.string_at(address, 7) for address in addresses])
        record_values(os.pread(descriptor, 7, 0), os.lseek(descriptor, 0, os.SEEK_CUR))
        record_values(
            os.readlink(f"/proc/self/fd/{sealed}"), get_error_name(os.write, sealed, b"x")
        )


def run_system_v():
    """Objects with keys and high ids, and a segment that is marked for removal."""
    for _ in range(150):
        libc.semctl(check_result(libc.semget(0, 1, 0o600)), 0, IPC_RMID)
    others = [check_result(libc.semget(0, 1, 0o600)) for _ in range(80)]
    semaphores = check_result(libc.semget(11, 3, IPC_CREAT | 0o600))
    for identifier in others[1:]:
        libc.semctl(identifier, 0, IPC_RMID)
    queue = check_result(libc.msgget(12, IPC_CREAT | 0o600))
    segments = [check_result(libc.shmget(key, 10_000, IPC_CREAT | 0o600)) for key in (13, 0)]
    addresses = [check_result(libc.shmat(segment, None, 0)) for segment in (*segments, segments[0])]
    libc.shmctl(segments[1], IPC_RMID, None)
    check_result(libc.mprotect(addresses[2] + 4096, 4096, mmap.PROT_READ))
    message = ctypes.create_string_buffer(24)
    for step in iterate_steps():
        check_result(libc.semop(semaphores, struct.pack("Hhh", step % 3, step + 1, 0), 1))
        for index in range(2):
            check_result(libc.msgsnd(queue, struct.pack("qq", index + 1, step), 8, IPC_NOWAIT))
        check_result(libc.msgrcv(queue, message, 16, ctypes.c_long(0), IPC_NOWAIT))
        for address in addresses[:2]:
            ctypes.memset(address + 5000 + step, step + 1, 1)
        record_values([libc.semctl(semaphores, index, GETVAL) for index in range(3)], message.raw)
        record_values([ctypes.string_at(address + 5000, 7) for address in addresses])
        record_values(libc.semget(11, 0, 0), libc.msgget(12, 0), libc.shmget(13, 0, 0))
        for name in ("sem", "shm"):
            record_values(
                sorted(
                    line.split()[:4]
                    for line in Path(f"/proc/sysvipc/{name}").read_text().splitlines()
                )
            )


def accumulate_value(value):
    global worker_total
    worker_total += value
    return worker_total


def compute_cube(value):
    time.sleep(0.003)
    return value**3


def run_process_pool(start_method):
    """Workers with state and with tasks in flight, and a manager."""
    context = multiprocessing.get_context(start_method)
    with context.Manager() as manager, context.Pool(2) as pool, context.Pool(1) as stateful_pool:
        table = manager.dict(history=manager.list())
        pending = pool.map_async(compute_cube, range(3))
        for step in iterate_steps():
            table["history"].append(stateful_pool.apply(accumulate_value, (step,)))
            record_values(pending.get(), list(table["history"]))
            pending = pool.map_async(compute_cube, range(step, step + 6))
        pending.get()


def serve_requests(name, request, reply, total, acknowledgements):
    for step in range(6):
        request.acquire()
        memory = SharedMemory(name)  # Attaches by name, also after a restore.
        memory.buf[step] = sum(memory.buf[:8]) % 200 + 1
        total.value += memory.buf[step]
        memory.close()
        acknowledgements.put(step)
        reply.release()


def run_shared_memory(start_method):
    """Named shared memory, a shared value, semaphores, and a queue with unread items."""
    context = multiprocessing.get_context(start_method)
    memory, total = SharedMemory(create=True, size=1 << 20), context.Value("q")
    request, reply, tokens = (context.Semaphore(0) for _ in range(3))
    acknowledgements = context.Queue()
    arguments = (memory.name, request, reply, total, acknowledgements)
    (worker := context.Process(target=serve_requests, args=arguments)).start()
    for _ in iterate_steps():
        request.release()
        reply.acquire()
        tokens.release()
        record_values(bytes(memory.buf[:8]), total.value, tokens.get_value())
    record_values([acknowledgements.get() for _ in range(6)], worker.join(), worker.exitcode)
    memory.close()
    memory.unlink()


def run_numpy():
    """The threads of BLAS, and a rounding mode."""
    import numpy

    matrix = numpy.random.default_rng(1).random((300, 300))
    ctypes.CDLL("libm.so.6").fesetround(0x800)
    for _ in iterate_steps():
        for _ in range(5):
            matrix = numpy.sin(matrix @ matrix.T)
        record_values(compute_digest(matrix.tobytes()))


def run_numba():
    import numba
    import numpy

    numba.set_num_threads(min(2, numba.config.NUMBA_NUM_THREADS))

    @numba.njit(parallel=True)
    def advance_field(field):
        for index in numba.prange(len(field)):
            field[index] = numpy.sin(field[index] + index)

    field = numpy.zeros(200_000)
    for _ in iterate_steps():
        advance_field(field)
        record_values(compute_digest(field.tobytes()))


if __name__ == "__main__":
    run_selected_program(globals())
