"""A TCP proxy on loopback that delays, stalls or refuses connections."""

import socket
import threading
import time
import weakref
from contextlib import suppress

from tests.harness.ports import reserve_port


class TcpProxy:
    """Forwards a loopback port to `target_port`, until `close` refuses all connections."""

    def __init__(self, target_port=None, host="127.0.0.1"):
        """Without `target_port`, the target has the proxy's own port number on 127.0.0.1."""
        # No other test may get the port before the target has bound it, or after `close`.
        reservation = reserve_port()
        weakref.finalize(self, reservation.close)
        self.port = reservation.getsockname()[1]
        self.listener = socket.create_server((host, self.port))
        self.target_port = target_port or self.port
        self.sockets, self.delay_seconds, self.max_read_bytes = [self.listener], 0.0, 1 << 16
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                self.connect_client(self.listener.accept()[0])

    def connect_client(self, client):
        with suppress(ConnectionError):
            server = socket.create_connection(("127.0.0.1", self.target_port))
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def refuse_new_connections(self):
        self.listener.shutdown(socket.SHUT_RDWR)

    def forward_bytes(self, source, target):
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if len(data) > self.max_read_bytes:
                    return  # The connection stays open and moves no more bytes.
                time.sleep(self.delay_seconds)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def close(self):
        for item in self.sockets:
            with suppress(OSError):
                item.shutdown(socket.SHUT_RDWR)
            item.close()


def start_agent_behind_proxy(job, *options):
    """Start an agent whose incoming connections pass through the returned proxy."""
    proxy = TcpProxy(host="127.0.0.2")
    address = f"127.0.0.1:{proxy.port}"
    job.start_model_agent(*options, "--listen", address, "--advertise", "127.0.0.2")
    return proxy


def start_agent_with_store_proxy(job, proxy, *options):
    """Start an agent that reaches the file server only through `proxy`."""
    return job.start_model_agent(*options, "--store", f"http://127.0.0.1:{proxy.port}")
