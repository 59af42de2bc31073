"""Generates process states from a seed, and prints what the kernel and the program see of them."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import resource
import select
import shutil
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

from steps import (
    check_result,
    compute_digest,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)

PAGE_BYTES, READ_WRITE = mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE
MADV_POPULATE_READ, FLOCK = 22, struct.Struct("hhqqi4x")
MAP_FIXED_NOREPLACE = 0x100000
PRIVATE_MEMORY = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
FIXED_MEMORY = PRIVATE_MEMORY | 0x10  # MAP_FIXED
IPC_CREAT, IPC_STAT, GETPID, GETVAL, SETVAL, SHM_NORESERVE = 0o1000, 2, 11, 12, 16, 0o10000
SET_MEMPOLICY, GET_MEMPOLICY = (238, 239) if os.uname().machine == "x86_64" else (237, 236)
FIRST_ADDRESS = 0x1000_0000_0000  # Each generated mapping has a gap on both sides.
libc.mmap.restype = libc.mremap.restype = libc.shmat.restype = ctypes.c_long
libc.mmap.argtypes = [ctypes.c_long] * 6
libc.mremap.argtypes = [ctypes.c_long] * 4
libc.mprotect.argtypes = libc.madvise.argtypes = libc.shmget.argtypes = [ctypes.c_long] * 3


def read_memory_sizes():
    """Return the bytes of memory and of swap. The kernel refuses one request above their sum."""
    fields = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return int(fields["MemTotal:"]) << 10, int(fields["SwapTotal:"]) << 10


def create_unlinked_file(is_memory_file):
    if is_memory_file:
        return os.memfd_create("state")
    descriptor, path = tempfile.mkstemp(dir="/dev/shm")
    os.unlink(path)
    return descriptor


class State:
    """Each `add_` method creates kernel objects, and a probe that uses them in every later step."""

    def __init__(self, seed):
        self.random, self.probes, self._next_address = random.Random(seed), [], FIRST_ADDRESS

    def record_probes(self):
        for probe in self.probes:
            record_values(probe.__name__, probe())

    def map_memory(self, size, flags, descriptor=-1, address=None):
        address = address or self._next_address
        self._next_address = address + size + (1 << 30)
        flags |= MAP_FIXED_NOREPLACE
        return check_result(libc.mmap(address, size, READ_WRITE, flags, descriptor, 0))

    def move_descriptor(self, descriptor):
        """Return it at a random number, also at or beside the limit and the engine's numbers."""
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        number = self.random.choice((3, 250, 1023, 8191, 8192, 10000, limit // 2 - 1, limit - 1))
        try:
            moved = fcntl.fcntl(descriptor, fcntl.F_DUPFD, min(number, limit - 1, 20000))
        except OSError as error:
            assert error.errno == errno.EMFILE
            return descriptor
        os.close(descriptor)
        os.set_inheritable(moved, self.random.random() < 0.5)
        return moved

    def add_sparse_arrays(self, has_segment=False):
        memory_bytes, swap_bytes = read_memory_sizes()
        size = (memory_bytes + swap_bytes) // 2 & -PAGE_BYTES
        first = self.map_memory(size, PRIVATE_MEMORY)
        addresses = [first + index * size for index in range(3)]
        for address in addresses[1:]:
            self.map_memory(size, PRIVATE_MEMORY, address=address)
        if has_segment and not swap_bytes:  # With swap, a capture reads a whole segment.
            flags = IPC_CREAT | SHM_NORESERVE | 0o600
            segment = check_result(libc.shmget(0, memory_bytes + (1 << 20), flags))
            addresses.append(check_result(libc.shmat(segment, None, 0)))
        counters = [ctypes.c_long.from_address(address) for address in addresses]

        def count_in_sparse_arrays():
            for counter in counters:
                counter.value += 1
            return [counter.value for counter in counters]

        self.probes.append(count_in_sparse_arrays)

    def add_protected_part(self):
        part_bytes = self.random.choice((PAGE_BYTES, 1 << 20, 20 << 20))
        address = self.map_memory(3 * part_bytes, PRIVATE_MEMORY)
        protection = self.random.choice((0, mmap.PROT_READ))
        for index in self.random.choice(((0, 2), (0, 1, 2))):
            ctypes.memset(address + index * part_bytes, index + 1, PAGE_BYTES)
        check_result(libc.mprotect(address + part_bytes, part_bytes, protection))

        def resize_protected_mapping():
            check_result(libc.mprotect(address + part_bytes, part_bytes, READ_WRITE))
            sizes = (3 * part_bytes, 4 * part_bytes)
            results = [libc.mremap(address, *pair, 0) for pair in (sizes, sizes[::-1])]
            values = [ctypes.string_at(address + index * part_bytes, 1) for index in (0, 2)]
            check_result(libc.mprotect(address + part_bytes, part_bytes, protection))
            return results, values

        self.probes.append(resize_protected_mapping)

    def add_unlinked_mapping(self):
        page_count, generator = self.random.choice((1, 5, 300)), self.random
        size, descriptor = page_count * PAGE_BYTES, create_unlinked_file(generator.random() < 0.5)
        os.write(descriptor, generator.randbytes(size))
        has_writer = generator.random() < 0.5
        private = self.map_memory(size, mmap.MAP_PRIVATE, descriptor)
        shared = has_writer and self.map_memory(size, mmap.MAP_SHARED, descriptor)
        os.close(descriptor)

        def read_private_mapping():
            digests = [compute_digest(ctypes.string_at(private, size))]
            if shared:
                ctypes.memset(shared + generator.randrange(size), generator.randrange(256), 1)
            digests.append(compute_digest(ctypes.string_at(private, size)))
            check_result(libc.madvise(private, size, mmap.MADV_DONTNEED))
            digests.append(compute_digest(ctypes.string_at(private, size)))
            for _ in range(generator.choice((0, 1, 100))):
                ctypes.memset(private + generator.randrange(size), 1, 1)
            return digests

        self.probes.append(read_private_mapping)

    def add_shared_mappings(self, count=3):
        flags = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS
        counters = [
            ctypes.c_long.from_address(self.map_memory(PAGE_BYTES, flags)) for _ in range(count)
        ]

        def count_in_shared_mappings():
            for index, counter in enumerate(counters):
                counter.value += index
            return compute_digest(b"".join(map(bytes, counters)))

        self.probes.append(count_in_shared_mappings)

    def open_file(self):
        """Like the other `open_` methods, return a function that reads the last step's data."""
        descriptor = self.move_descriptor(create_unlinked_file(self.random.random() < 0.5))
        return lambda data: (os.pread(descriptor, 99, 0), os.write(descriptor, data))

    def open_pipe(self, create_ends=os.pipe):
        reader, writer = map(self.move_descriptor, create_ends())
        os.write(writer, b"first")
        return lambda data: (os.read(reader, 99), os.write(writer, data))

    def open_socket_pair(self):
        socket_type = self.random.choice((socket.SOCK_STREAM, socket.SOCK_DGRAM))
        return self.open_pipe(lambda: [end.detach() for end in socket.socketpair(type=socket_type)])

    def open_counter(self):
        descriptor = self.move_descriptor(os.eventfd(1))
        return lambda data: (os.eventfd_read(descriptor), os.eventfd_write(descriptor, data[0] + 1))

    def add_descriptors(self, count=4):
        openers = (self.open_file, self.open_pipe, self.open_socket_pair, self.open_counter)
        users = [self.random.choice(openers)() for _ in range(count)]

        def use_descriptors():
            return compute_digest(repr([use(self.random.randbytes(3)) for use in users]).encode())

        self.probes.append(use_descriptors)

    def add_epoll(self):
        poller = select.epoll.fromfd(self.move_descriptor(libc.epoll_create1(0)))
        counters = [self.move_descriptor(os.eventfd(0)) for _ in range(8)]
        modes = self.random.choice(((0,), (0, select.EPOLLONESHOT)))
        masks = {counter: select.EPOLLIN | self.random.choice(modes) for counter in counters}
        for counter, mask in masks.items():
            poller.register(counter, mask)

        def read_ready_order():
            events = poller.poll(0)
            for counter, _ in events:
                os.eventfd_read(counter)
                poller.modify(counter, masks[counter])
            assert not poller.poll(0)
            for counter in self.random.sample(counters, self.random.choice((1, 5, 8))):
                os.eventfd_write(counter, 1)
            return events

        self.probes.append(read_ready_order)

    def add_semaphores(self):
        identifier = check_result(libc.semget(0, 3, IPC_CREAT | 0o600))
        has_operation = self.random.random() < 0.7
        check_result(libc.semctl(identifier, 0, SETVAL, self.random.randrange(3)))
        if (child_pid := os.fork()) == 0:
            if has_operation:
                libc.semop(identifier, struct.pack("Hhh", 1, 2, 0), 1)
            os._exit(0)
        os.waitpid(child_pid, 0)
        names = {0: "none", os.getpid(): "self", child_pid: "child"}
        time_offset = 48  # Of sem_otime in struct semid64_ds.

        def read_semaphores():
            check_result(libc.semctl(identifier, 0, IPC_STAT, status := ctypes.c_buffer(128)))
            pids = [names.get(libc.semctl(identifier, index, GETPID)) for index in range(3)]
            values = [libc.semctl(identifier, index, GETVAL) for index in range(3)]
            return pids, values, any(status.raw[time_offset : time_offset + 8])

        self.probes.append(read_semaphores)

    def add_partly_mapped_file(self):
        page_count = self.random.choice((2, 3, 70))
        descriptor = create_unlinked_file(self.random.random() < 0.5)
        size = os.write(descriptor, self.random.randbytes(page_count * PAGE_BYTES))
        address = self.map_memory(PAGE_BYTES, mmap.MAP_SHARED, descriptor)
        os.close(descriptor)

        def read_further_pages():
            check_result(libc.mremap(address, PAGE_BYTES, size + PAGE_BYTES, 0))
            digest = compute_digest(ctypes.string_at(address, size))
            ctypes.memset(address + self.random.randrange(size), 1, 1)
            has_page = not libc.madvise(address + size, PAGE_BYTES, MADV_POPULATE_READ)
            check_result(libc.mremap(address, size + PAGE_BYTES, PAGE_BYTES, 0))
            return digest, has_page

        self.probes.append(read_further_pages)

    def add_mapping_locks(self):
        descriptor, path = tempfile.mkstemp(dir="/dev/shm")
        os.write(descriptor, b"data")
        fcntl.flock(descriptor, self.random.choice((fcntl.LOCK_SH, fcntl.LOCK_EX)))
        for start in self.random.sample(range(0, 8, 2), 2):
            lock_type = self.random.choice((fcntl.F_RDLCK, fcntl.F_WRLCK))
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, FLOCK.pack(lock_type, 0, start, 1, 0))
        self.map_memory(PAGE_BYTES, mmap.MAP_SHARED, descriptor)
        os.close(descriptor)

        def test_locks():
            with open(path, "r+b") as file:
                requests = (FLOCK.pack(fcntl.F_WRLCK, 0, start, 1, 0) for start in range(8))
                replies = [FLOCK.unpack(fcntl.fcntl(file, fcntl.F_OFD_GETLK, r)) for r in requests]
                operations = (fcntl.LOCK_SH, fcntl.LOCK_EX)
                return replies, [libc.flock(file.fileno(), o | fcntl.LOCK_NB) for o in operations]

        self.probes.append(test_locks)

    def add_spliced_pipe(self):
        reader, writer = os.pipe()
        sender, receiver = socket.socketpair()
        os.set_blocking(reader, False)
        receiver.setblocking(False)

        def refill_pipe():
            data = b""
            for descriptor in (reader, receiver.fileno()):  # The socket keeps what has not fitted.
                with contextlib.suppress(BlockingIOError):
                    data += os.read(descriptor, 1 << 20)
            for _ in range(self.random.choice((3, 4))):
                sender.sendall(self.random.randbytes(30000))
                with contextlib.suppress(BlockingIOError):
                    os.splice(receiver.fileno(), writer, 30000, flags=os.SPLICE_F_NONBLOCK)
            return len(data), compute_digest(data)

        self.probes.append(refill_pipe)

    def add_memory_policy(self):
        mode, nodes = ctypes.c_int(), ctypes.c_buffer(128)
        libc.syscall(SET_MEMPOLICY, self.random.randrange(1, 4), struct.pack("q", 1), 64)

        def read_memory_policy():
            libc.syscall(GET_MEMPOLICY, ctypes.byref(mode), nodes, 1024, None, None)
            return mode.value, nodes.value

        self.probes.append(read_memory_policy)

    def add_stack_limit(self):
        """The kernel allocates below the room that the limit has left for the stack at the exec."""
        hard_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
        limit = self.random.choice((4 << 20, 1 << 30, hard_limit))
        limit = limit if hard_limit == resource.RLIM_INFINITY else min(limit, hard_limit)
        resource.setrlimit(resource.RLIMIT_STACK, (limit, hard_limit))
        first = check_result(libc.mmap(0, 1 << 32, 0, PRIVATE_MEMORY, -1, 0))

        def compare_addresses():
            address = check_result(libc.mmap(0, 1 << 32, 0, PRIVATE_MEMORY, -1, 0))
            return address < first, abs(address - first) < 1 << 40

        self.probes.append(compare_addresses)

    def add_unexecutable_child(self):
        path = shutil.copy("/bin/cat", tempfile.mkdtemp())
        child = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        os.chmod(path, 0o644)

        def use_child():
            child.stdin.write(b"x")
            is_same = os.path.samefile(path, f"/proc/{child.pid}/exe")
            return child.stdout.read(1), is_same, os.stat(path).st_mode, os.access(path, os.X_OK)

        self.probes.append(use_child)

    def add_kernel_views(self):
        def list_mappings():
            lines = Path("/proc/self/maps").read_text().splitlines()
            fields = [line.split()[:3] for line in lines]
            return compute_digest(
                repr(
                    [
                        item
                        for item in fields
                        if FIRST_ADDRESS <= int(item[0].split("-")[0], 16) < self._next_address
                    ]
                ).encode()
            )

        def list_descriptors():
            views = []
            for number in sorted(map(int, os.listdir("/proc/self/fd"))):
                with contextlib.suppress(OSError):  # That of the listing is closed.
                    flags = [fcntl.fcntl(number, item) for item in (fcntl.F_GETFD, fcntl.F_GETFL)]
                    mode = os.fstat(number).st_mode
                    views.append((number, flags[0], flags[1] & (os.O_ACCMODE | os.O_APPEND), mode))
            return len(views), compute_digest(repr(views).encode())

        self.probes += (list_mappings, list_descriptors)


FEATURES = (
    *("protected_part", "unlinked_mapping", "shared_mappings"),
    *("descriptors", "epoll", "semaphores"),
    *("partly_mapped_file", "mapping_locks", "spliced_pipe", "memory_policy"),
    *("stack_limit", "unexecutable_child"),
)


def run_steps(state, add_objects, step_count):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    state.add_kernel_views()
    add_objects(0)
    for step in iterate_steps(step_count):
        state.record_probes()
        add_objects(step + 1)


def run_generated(seed, *features):
    """Add random `features`, or any, in each step."""
    state = State(int(seed))

    def add_objects(step):
        for _ in range(4 if step < 3 else 0):
            feature = state.random.choice(features or FEATURES)
            getattr(state, f"add_{feature}")()
        if step == 2 and not features and state.random.random() < 0.5:  # Then fork(2) fails.
            state.add_sparse_arrays()

    run_steps(state, add_objects, 4)


def run_single(feature, *counts):
    """Add `feature` once, before the first step."""
    state = State(0)
    add_feature = getattr(state, f"add_{feature}")
    run_steps(state, lambda step: step or add_feature(*map(int, counts)), 3)


def run_full_table(free_count):
    """Use all but `free_count` of the descriptors that the node allows."""
    state, descriptors = State(0), []
    state.add_epoll()
    with contextlib.suppress(OSError):
        while True:
            descriptors.append(os.eventfd(len(descriptors) + 1))
    for _ in range(int(free_count)):
        os.close(descriptors.pop(state.random.randrange(len(descriptors))))
    for _ in iterate_steps(3):
        state.record_probes()
    record_values(len(descriptors), sum(map(os.eventfd_read, descriptors)))


def run_finished_listing():
    """Read all entries of /proc/self/fd in one step, and its end in the next."""
    os.dup2(0, 100)
    for _ in iterate_steps(1):
        entries, count = os.scandir("/proc/self/fd"), len(os.listdir("/proc/self/fd")) - 1
        names = [next(entries).name for _ in range(count)]
    for _ in iterate_steps(2):
        record_values(names)
    record_values([entry.name for entry in entries])


def run_drained_targets():
    """Targets that were read after a wait stay in the kernel's ready list until the next one."""
    poller, counters = select.epoll(), [os.eventfd(0) for _ in range(4)]
    for counter in counters:
        poller.register(counter, select.EPOLLIN)
        os.eventfd_write(counter, 1)
    for counter, _ in poller.poll(0):
        os.eventfd_read(counter)
    list(iterate_steps(2))
    for counter in reversed(counters):
        os.eventfd_write(counter, 1)
    record_values(poller.poll(0))


def run_long_path():
    """Keep a directory open whose path exceeds PATH_MAX, for one step."""
    descriptors = [os.open(tempfile.mkdtemp(), os.O_RDONLY)]
    for _ in range(20):
        os.mkdir("d" * 250, dir_fd=descriptors[-1])
        descriptors.append(os.open("d" * 250, os.O_RDONLY, dir_fd=descriptors[-1]))
    list(iterate_steps(2))
    while len(descriptors) > 1:
        os.close(descriptors.pop())
        os.rmdir("d" * 250, dir_fd=descriptors[-1])
    for _ in iterate_steps(2):
        record_values(os.listdir(descriptors[0]))


def run_fixed_mapping(address):
    """Map two pages over whatever is at `address`."""
    check_result(libc.mmap(int(address), 2 * PAGE_BYTES, READ_WRITE, FIXED_MEMORY, -1, 0))
    list(iterate_steps())


if __name__ == "__main__":
    run_selected_program(globals())
