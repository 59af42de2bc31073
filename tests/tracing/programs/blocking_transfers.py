"""Each child blocks in one transfer. Each line of input moves some bytes, and "finish" the rest."""

import os
import signal
import socket
import sys

from calls import print_value, read_line, start_case

DATA = bytes(range(251)) * 8000
PARTS = [DATA[:100], DATA[100:90_000], b"", DATA[90_000:]]
RECEIVED_BYTES, STEP_BYTES = 32_000, 40_000


def receive_message(connection):
    buffers = [bytearray(1500), bytearray(RECEIVED_BYTES - 1500)]
    count = connection.recvmsg_into(buffers, 0, socket.MSG_WAITALL)[0]
    return b"".join(buffers)[:count]


def send_file(connection):
    with open(os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR), "wb") as file:
        file.write(DATA)
        file.flush()
        return os.sendfile(connection.fileno(), file.fileno(), 0, len(DATA))


SENDERS = {
    "write": (os.pipe, lambda end: os.write(end, DATA)),
    "writev": (os.pipe, lambda end: os.writev(end, PARTS)),
    "send": (socket.socketpair, lambda end: end.send(DATA)),
    "sendmsg": (socket.socketpair, lambda end: end.sendmsg(PARTS)),
    "sendfile": (socket.socketpair, send_file),
}
RECEIVERS = {
    "recv": lambda end: end.recv(RECEIVED_BYTES, socket.MSG_WAITALL),
    "recvmsg": receive_message,
}

if "handler" in sys.argv:
    signal.signal(signal.SIGUSR1, lambda *_: None)
readers, writers, received, pids = {}, [], dict.fromkeys(SENDERS, b""), []
for name, (create_pair, send) in SENDERS.items():
    reader, writer = create_pair()
    pids.append(start_case(name, lambda send=send, writer=writer: send(writer) == len(DATA)))
    if create_pair is os.pipe:
        os.close(writer)
    readers[name] = reader if create_pair is os.pipe else reader.detach()
for name, receive in RECEIVERS.items():
    reader, writer = socket.socketpair()
    expected = DATA[:RECEIVED_BYTES]
    pids.append(start_case(name, lambda r=receive, e=reader, x=expected: r(e) == x))
    writers.append(writer)

sent_count = 0
while (command := read_line()) != "finish":
    if command.startswith("signal"):
        for pid in pids:
            os.kill(pid, int(command.split()[1]))
    else:
        for name, reader in readers.items():
            received[name] += os.read(reader, STEP_BYTES)
        for writer in writers:
            writer.send(DATA[sent_count : sent_count + 1000])
        sent_count += 1000
    print_value("done")
for writer in writers:
    writer.send(DATA[sent_count:RECEIVED_BYTES])
for name, reader in readers.items():
    while data := os.read(reader, 1 << 20):
        received[name] += data
print_value(["received", all(data == DATA for data in received.values())])
