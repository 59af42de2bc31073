"""The agent's preparations for a sudden loss, and its reaction to the coordinator's."""

import asyncio
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tideover.agent.cache.buffers import BufferPool
from tideover.agent.cache.bundles import BundleCache
from tideover.agent.cache.mappings import HUGE_PAGE_BYTES
from tideover.agent.cache.transfers import FetchSample, Transfers
from tideover.agent.sandboxes.instances import Instances
from tideover.connections.control import ControlConnections
from tideover.connections.handshake import Credentials
from tideover.connections.network import Network
from tideover.protocol import events
from tideover.protocol.instructions import Connect
from tideover.protocol.parameters import Parameters
from tideover.support.listener import create_listener
from tideover.support.tasks import Tasks

PIECE_BYTES = 1 << 18


def test_reset_by_a_closing_listener_is_reported_as_a_refusal():
    async def connect_to_closing_listener():
        received = asyncio.Queue()
        network = Network(Credentials("job", "token"), timeout_seconds=60)
        control = ControlConnections(network, Tasks(received.put_nowait), received.put_nowait)
        with create_listener("127.0.0.1", 0) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            control.connect(Connect("out:1", "node-0", address))
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
        connection.close()
        return await received.get()

    assert asyncio.run(connect_to_closing_listener()) == events.Disconnected("out:1", True)


@pytest.mark.parametrize(("budget_piece_count", "piece_count"), [(99, 9), (5, 4.8), (0, 0)])
def test_spare_reserves_the_memory_that_the_budget_allows(
    tmp_path, budget_piece_count, piece_count
):
    pool = BufferPool(budget_piece_count * PIECE_BYTES, str(tmp_path))
    context = SimpleNamespace(
        settings=SimpleNamespace(parameters=Parameters(group_count=2, group_size=3)),
        cache=BundleCache(pool, submit=None),
        tasks=SimpleNamespace(start=asyncio.run),
    )
    supervisor = Instances(context, print_lines=None, print_error_text=None)
    for group_bytes in (0, 3 * PIECE_BYTES, 4 * PIECE_BYTES):
        supervisor.reserve_buffers(group_bytes)
    assert pool.memory_bytes == pytest.approx(piece_count * PIECE_BYTES, abs=HUGE_PAGE_BYTES)


def test_preloading_starts_no_thread():
    script = (
        "import os\n"
        "from tideover.agent.main import preload_modules\n"
        "preload_modules()\n"
        "print(len(os.listdir('/proc/self/task')))"
    )
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment) == b"1\n"


def test_transfer_time_is_that_of_the_largest_held_bundle():
    cache = SimpleNamespace(bundles={("id", 0): None, ("id", 1): None})
    transfers = Transfers(SimpleNamespace(cache=cache))
    # The first rate is no longer recent.
    for group, byte_count, rate in [(0, 190, 500), (1, 10, 20), (2, 900, 100), (0, 190, 76)]:
        transfers.add_sample(group, FetchSample(byte_count, byte_count, byte_count / rate))
    assert transfers.transfer_seconds == 1.9
