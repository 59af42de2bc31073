"""Programs with each kind of open file description."""

import array
import asyncio
import ctypes
import fcntl
import os
import select
import signal
import socket
import struct
import subprocess
import threading
import time

from steps import (
    check_result,
    compute_digest,
    get_error_name,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)


def record_table():
    numbers = [number for number in range(300) if os.path.lexists(f"/proc/self/fd/{number}")]
    commands = (fcntl.F_GETFL, fcntl.F_GETFD)
    record_values(
        [(item, [fcntl.fcntl(item, command) for command in commands]) for item in numbers]
    )


def run_pipes():
    """Unread data, capacities, closed ends, FIFOs, and a second description of standard output."""
    reader, writer = os.pipe2(os.O_NONBLOCK)
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 18)
    os.write(writer, bytes(range(256)) * 1000)
    ended_reader, ended_writer = os.pipe()
    os.write(ended_writer, b"abcde")
    os.close(ended_writer)
    unread_end, broken_writer = os.pipe()
    os.close(unread_end)
    for name in ("used", "unused", "unlinked"):
        os.mkfifo(name)
    fifo, unlinked_fifo = os.open("used", os.O_RDWR), os.open("unlinked", os.O_RDWR)
    os.unlink("unlinked")
    os.write(unlinked_fifo, b"uvwxyz")
    poller = select.poll()
    poller.register(os.open("unused", os.O_RDONLY | os.O_NONBLOCK))
    duplicates = [os.dup2(reader, number, inheritable=False) for number in range(100, 250, 2)]
    output = os.open("/dev/stdout", os.O_WRONLY)
    for step in iterate_steps():
        with open("used", "wb") as file:
            file.write(b"%d%d" % (step, step))
        record_values(compute_digest(os.read(duplicates[step], 1001)), os.read(ended_reader, 1))
        record_values(os.read(fifo, 1), os.read(unlinked_fifo, 1), poller.poll(0))
        record_values(fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ))
        record_values(get_error_name(os.write, broken_writer, b"x"))
        os.write(output, b"reopened\n")
        record_table()


def run_unix_sockets():
    """Each type with unread data, names, listeners, shutdowns, closed peers and options."""
    socket_types = (socket.SOCK_STREAM, socket.SOCK_DGRAM, socket.SOCK_SEQPACKET)
    pairs = [socket.socketpair(type=socket_type) for socket_type in socket_types]
    for sender, _ in pairs:
        for size in (1, 70_000, 3, 500, 20, 7):
            sender.send(bytes([size % 251]) * size)
    full_sender, full_receiver = socket.socketpair()
    full_size = full_sender.send(bytes(range(256)) * 8192, socket.MSG_DONTWAIT)
    full_sender.shutdown(socket.SHUT_WR)
    full_receiver.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20_000)
    survivor, closed_peer = socket.socketpair()
    closed_peer.send(b"abcdef")
    survivor.send(b"unread")
    closed_peer.close()
    addresses = ["relative.socket", f"\0tideover-test-{os.urandom(8).hex()}"]
    listeners, connections = [], []
    for address in addresses:
        listeners.append(listener := socket.socket(socket.AF_UNIX))
        listener.bind(address)
        listener.listen(5)
    mailbox, sender = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    mailbox.bind("mailbox.socket")
    sender.connect("mailbox.socket")
    for step in iterate_steps():
        record_values(
            [compute_digest(pair[1].recv(1 << 17 if pair[1].type > 1 else 9)) for pair in pairs]
        )
        for address, listener in zip(addresses, listeners, strict=True):
            (client := socket.socket(socket.AF_UNIX)).connect(address)
            connections.append((os.fsencode(address), client, listener.accept()[0]))
            client.send(b"%d" % step * 6)
        for address, client, server in connections:
            names = {os.fsencode(name) for name in (client.getpeername(), server.getsockname())}
            record_values(server.recv(1), names == {address})
        sender.send(b"%d" % step)
        record_values(mailbox.recv(9), survivor.recv(1))
        record_values(full_receiver.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF))
    record_values(len(full_receiver.makefile("rb").read()) == full_size)
    record_values(get_error_name(survivor.recv, 1), get_error_name(full_sender.send, b"x"))


def run_descriptor_in_flight():
    sender, receiver = socket.socketpair()
    for step in iterate_steps():
        if step == 1:
            sender.sendmsg([b"x"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [1]))])
        if step == 4:
            os.write(socket.recv_fds(receiver, 1, 1)[1][0], b"received\n")


def run_empty_message():
    sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM)
    for step in iterate_steps():
        for message in (b"", b"a", b"") if step == 1 else ():
            sender.send(message)
        if step == 4:
            record_values([receiver.recv(9, socket.MSG_DONTWAIT) for _ in range(3)])


def run_generated_files():
    """Files of /proc and a directory of the host that stay open, read to their ends."""
    paths = ("/proc/self/statm", "/proc/meminfo", "/proc/self/cmdline")
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    directory, buffer = os.open("/usr", os.O_RDONLY), ctypes.create_string_buffer(1 << 16)
    for _ in iterate_steps():
        record_values(libc.getdents64(directory, buffer, len(buffer)) > 0)
        for descriptor in descriptors:
            record_values(bool(os.read(descriptor, 1 << 16)))
            os.lseek(descriptor, 0, os.SEEK_SET)
            record_values(bool(os.read(descriptor, 1 << 16)))


def run_events():
    """eventfd, timerfd and pidfd in epoll instances, with consumed edges and a closed number."""
    counter = os.eventfd(5, os.EFD_NONBLOCK)
    semaphore = os.eventfd(100, os.EFD_SEMAPHORE)
    timers = [check_result(libc.timerfd_create(time.CLOCK_MONOTONIC, 0)) for _ in range(4)]
    settings = [(0, 10**6, 0, 10**6), (0, 0, 0, 1), (3, 0, 9000, 0)]
    for timer, setting in zip(timers, settings, strict=False):
        check_result(libc.timerfd_settime(timer, 0, struct.pack("4q", *setting), None))
    edges, levels, outer = select.epoll(), select.epoll(), select.epoll()
    edges.register(counter, select.EPOLLIN | select.EPOLLET)
    edges.register(semaphore, select.EPOLLIN | select.EPOLLONESHOT)
    record_values(sorted(edges.poll(0)))
    reader, writer = os.pipe()
    levels.register(reader, select.EPOLLIN)
    moved_reader = os.dup2(reader, 77)
    os.close(reader)
    outer.register(levels, select.EPOLLIN)
    value = ctypes.create_string_buffer(32)
    for step in iterate_steps():
        if step % 2:
            os.eventfd_write(counter, step)
            os.write(writer, b"x")
        record_values(edges.poll(0), levels.poll(0), outer.poll(0), os.eventfd_read(semaphore))
        if step == 4:
            record_values(os.read(moved_reader, 9))
        record_values(struct.unpack("Q", os.read(timers[0], 8))[0] > 0)
        for timer in timers[2:]:
            libc.timerfd_gettime(timer, value)
            interval, _, remaining, _ = struct.unpack("4q", value.raw)
            record_values(interval, 8000 < remaining <= 9000)
    record_values(os.eventfd_read(counter), os.read(timers[1], 8))


def run_process_handles():
    children = [subprocess.Popen(["sleep", "9000"]) for _ in range(3)]
    handles = [os.pidfd_open(child.pid) for child in children]
    for step in iterate_steps():
        if step in (1, 2):
            signal.pidfd_send_signal(handles[step], signal.SIGTERM)
            select.select([handles[step]], [], [])
        if step == 2:
            record_values(children[2].wait())
        record_values(select.select(handles, [], [], 0))
    record_values(children[1].wait())


def run_asyncio():
    """An event loop in a thread, with a socket pair and a timer."""
    loop, (client, server) = asyncio.new_event_loop(), socket.socketpair()
    threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve_requests():
        reader, writer = await asyncio.open_unix_connection(sock=server)
        total = 0
        while line := await reader.readline():
            total += int(line)
            await asyncio.sleep(0.003)
            writer.write(b"%08d" % total)

    future = asyncio.run_coroutine_threadsafe(serve_requests(), loop)
    for step in iterate_steps():
        client.sendall(b"%d\n%d\n" % (step, step * step))
        record_values(client.recv(8, socket.MSG_WAITALL))
    client.shutdown(socket.SHUT_WR)
    future.result()


def run_blocked_transfers():
    """Blocking transfers of 1 MiB stay in the kernel during many captures."""
    data, counts = bytes(range(256)) * 4096, {}
    parts = [data[:100], data[100:500_000], b"", data[500_000:]]
    pipes, pairs = [os.pipe() for _ in range(2)], [socket.socketpair() for _ in range(3)]
    calls = {
        "write": lambda: os.write(pipes[0][1], data),
        "writev": lambda: os.writev(pipes[1][1], parts),
        "send": lambda: pairs[0][1].send(data),
        "sendmsg": lambda: pairs[1][1].sendmsg(parts),
        "recv": lambda: len(pairs[2][0].recv(6000, socket.MSG_WAITALL)),
    }
    threads = [
        threading.Thread(target=lambda name=name: counts.update({name: calls[name]()}))
        for name in calls
    ]
    for thread in threads:
        thread.start()
    descriptors = (pipes[0][0], pipes[1][0], pairs[0][0].fileno(), pairs[1][0].fileno())
    readers = [open(descriptor, "rb", closefd=False) for descriptor in descriptors]  # noqa: SIM115
    for _ in iterate_steps():
        record_values([compute_digest(reader.read(100_000)) for reader in readers])
        pairs[2][1].send(bytes(1000))
    record_values([compute_digest(reader.read(len(data) - 600_000)) for reader in readers])
    for thread in threads:
        thread.join()
    record_values(sorted(counts.items()))


def run_connection(port):
    """A connection to the test's server is open from step 1 to step 4."""
    unused_socket = socket.socket()
    for step in iterate_steps():
        if step == 1:
            connection = socket.create_connection(("127.0.0.1", int(port)))
        if step == 4:
            record_values(get_error_name(connection.send, b"x"))
            connection.close()
    record_values(unused_socket.getsockname())


def run_packet_pipe():
    os.pipe2(os.O_DIRECT)
    list(iterate_steps())


if __name__ == "__main__":
    run_selected_program(globals())
