"""The server of programs/gate.py and programs/gate.c.

A rank cannot see a new file of the host, or write one, so it asks over a loopback connection that
lasts for one request. A request is the line `KIND RANK VALUE`, and the response is one byte.
"""

import math
import socketserver
import threading


class GateServer(socketserver.ThreadingTCPServer):
    """Holds a program at numbered gates or in slow steps, and records what its ranks report.

    Attributes:
        open_count: The gates with a lower index are open.
        final_step_count: A program that runs until the release also ends after this many steps.
        arrivals: The indices of the gates that were asked for, without direct repeats.
    """

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), None)
        self.port = self.server_address[1]
        self.open_count = 0
        self.final_step_count = None
        self.arrivals, self.request_count = [], 0
        self._reports = []
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def release(self):
        """Open all gates."""
        self.open_count = math.inf

    def list_reports(self, kind, rank):
        """Return the values of `kind` that `rank` has reported, including those rolled back."""
        return [item[2] for item in list(self._reports) if item[:2] == (kind, rank)]

    def finish_request(self, request, client_address):
        with request.makefile() as file:
            words = file.readline().split()
        if len(words) < 3:
            return  # The rank was killed.
        kind, rank, value = words[0], int(words[1]), int(words[2])
        if kind == "gate":
            if self.arrivals[-1:] != [value]:
                self.arrivals.append(value)
            self.request_count += 1
            is_open = value < self.open_count
        elif kind == "visit":
            is_open = (kind, rank, value) in self._reports
            self._reports.append((kind, rank, value))
        else:
            if kind != "release":
                self._reports.append((kind, rank, value))
            is_final = kind == "step" and value + 1 == self.final_step_count
            is_open = is_final or self.open_count == math.inf
        request.sendall(b"1" if is_open else b"0")

    def handle_error(self, request, client_address):
        pass  # A killed rank resets its connection.

    def close(self):
        self.shutdown()
        self.server_close()
