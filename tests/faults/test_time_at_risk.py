"""FLEET-2: a job whose commits stop pauses before `--max-loss`, says why, and then goes on.

tests/simulation/test_time_at_risk.py checks the bound itself, which a busy machine can exceed.
"""

import socket
import threading
from contextlib import ExitStack, closing, suppress

from tests.harness.commands import wait_until
from tests.harness.loopback_s3 import LoopbackServer, RemoteBucket
from tests.harness.operations import start_file_server
from tests.harness.proxy import TcpProxy
from tests.harness.workload import LONG_TIMEOUT, Workload
from tideover.protocol import history

MAX_LOSS_SECONDS = 6
OPTIONS = (LONG_TIMEOUT, f"--max-loss={MAX_LOSS_SECONDS}s", "--checkpoint-interval=1s")
MAX_RANK_MESSAGE_BYTES = 50_000


class GatedProxy(TcpProxy):
    """While `is_open` is clear, pieces stop in the proxy and small messages still pass."""

    def __init__(self):
        self.is_open = threading.Event()
        self.is_open.set()
        super().__init__(host="127.0.0.2")

    def forward_bytes(self, source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if len(data) > MAX_RANK_MESSAGE_BYTES:
                    self.is_open.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def wait_for_pause(job, text):
    """Return the status once the job has waited for longer than `--max-loss` at one step."""
    status = job.wait_for_status(
        lambda status: (
            status.state == "paused"
            and text in status.message
            and status.seconds_without_progress > MAX_LOSS_SECONDS
        )
    )
    assert "--max-loss 6s" in status.message
    return status


def test_job_pauses_while_the_store_hangs(job):
    job.start_workload(*OPTIONS, "--store-bandwidth=20MB/s", "--spares=0", nodes=2)
    job.wait_for_commit()
    server = job.find_file_server()
    server.suspend()
    # A status query needs the store, but the launcher's own output does not.
    try:
        wait_until(lambda: "waits for a commit" in job.launcher.stderr, "the message")
    finally:
        server.resume()
    job.wait_for_commit()
    assert job.verify()["recomputed_step_count"] == 0


def test_job_pauses_while_neither_a_link_nor_the_store_moves_a_piece(job):
    """KB-46: with only two nodes, the store takes the pieces as soon as it can."""
    job.workload = Workload(state_bytes=4_000_000, large_rank_factor=1)
    server, proxies = RemoteBucket(start_file_server(job)), [GatedProxy(), GatedProxy()]
    is_store_open = threading.Event()

    def handle_request(request):
        if request.method == "PUT" and "checkpoints/" in request.key:
            is_store_open.wait()
        return server.send_request(request)

    with ExitStack() as stack:
        job.store_location = stack.enter_context(closing(LoopbackServer(handle_request))).url
        stack.callback(is_store_open.set)
        is_store_open.set()
        agents = []
        for proxy in proxies:
            stack.callback(proxy.close)
            stack.callback(proxy.is_open.set)
            address = (f"--listen=127.0.0.1:{proxy.port}", "--advertise=127.0.0.2")
            agents.append(job.start_agent(*OPTIONS, "--nodes=2", *address))
        job.wait_for_commit()
        for gate in (is_store_open, *(proxy.is_open for proxy in proxies)):
            gate.clear()
        status = wait_for_pause(job, "are not yet on another node")
        is_store_open.set()
        job.wait_for_status(lambda item: item.committed_step > status.step)
        for proxy in proxies:
            proxy.is_open.set()
        job.release()
        assert [agent.wait() for agent in agents] == [0, 0]
        assert any("--max-loss 6s" in item.message for item in job.read_events(history.Problem))
        assert not job.read_events(history.RecoveryStarted)
        job.check_history()
