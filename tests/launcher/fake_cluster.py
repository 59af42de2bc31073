"""A `Cluster` whose agents are idle process groups, with their messages scripted by the test."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import uuid

import msgspec
import uvloop

from tideover.agent.settings import NodeSettings
from tideover.agent.startup.program import Program
from tideover.agent.supervisor_messages import (
    BreakpointReached,
    Continue,
    EntryRecorded,
    FromSupervisor,
    StatusChanged,
)
from tideover.connections.framing import encode_frame, receive_frame
from tideover.launcher.cluster import Cluster, Observer
from tideover.launcher.faults.injector import FaultInjector
from tideover.launcher.faults.trace import Trace
from tideover.launcher.fork_messages import NodeForked
from tideover.launcher.settings import ClusterSettings
from tideover.protocol import history
from tideover.protocol.parameters import Parameters
from tideover.protocol.status import JobStatus, NodeStatus

DECODER = msgspec.msgpack.Decoder(FromSupervisor)


def create_settings(events=(), group_count=2, time_scale=1.0, **arguments):
    node = NodeSettings(
        program=Program(
            target=sys.executable, arguments=("simulation.py",), launch_directory=os.getcwd()
        ),
        parameters=Parameters(
            group_count=group_count,
            group_size=1,
            failure_timeout_seconds=1000,
            time_scale=time_scale,
        ),
        store_location="store",
        job_name="job",
        token="token",
        node_id="",
        failure_domain="",
        work_directory="",
    )
    trace = msgspec.convert({"events": list(events)}, Trace)
    return ClusterSettings(node=node, trace=trace, **arguments)


def create_member(index, ranks=(), **arguments):
    defaults = {
        "incoming_ranks": (),
        "is_coordinator": index == 0,
        "replica_nodes": (),
        "seconds_to_deadline": None,
        "state_bytes": 0,
    }
    return NodeStatus(
        id=f"node-{index}",
        pid=100 + index,
        address="",
        failure_domain="domain",
        ranks=ranks,
        **defaults | arguments,
    )


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.002)


class FakeForkClient:
    def __init__(self):
        self.processes = {}
        self.connections = {}

    async def start_node(self, request):
        process = subprocess.Popen(["sleep", "600"], process_group=0)
        connection, remote = socket.socketpair()
        connection.setblocking(False)
        remote.setblocking(False)
        self.processes[request.node_id] = process
        self.connections[request.node_id] = remote
        absent_directory = os.path.join(tempfile.gettempdir(), uuid.uuid4().hex)
        return NodeForked(request.node_id, process.pid, (absent_directory,)), connection

    async def wait_for_exit(self, node_id):
        await wait_until(lambda: self.processes[node_id].poll() is not None)
        return self.processes[node_id].returncode

    async def read_messages(self):
        await asyncio.Event().wait()

    async def close(self):
        for node_id, process in self.processes.items():
            process.kill()
            process.wait()
            self.connections[node_id].close()


class FakeCluster(Observer):
    def __init__(self, settings):
        self.entries = []
        self.fork_client = FakeForkClient()
        self.processes = self.fork_client.processes
        observers = [self, FaultInjector(None)]
        self.cluster = Cluster(settings, self.fork_client, 0, observers, lambda: None)
        self.nodes = self.cluster.nodes

    def handle_entry(self, entry):
        self.entries.append(entry)

    def get_entries(self, entry_type):
        return [entry for entry in self.entries if isinstance(entry, entry_type)]

    def send(self, node_id, *messages):
        """Send messages as the agent. An entry or a status is wrapped in its message."""
        for message in messages:
            if isinstance(message, history.Entry):
                message = EntryRecorded(msgspec.structs.replace(message, node_id=node_id))
            elif isinstance(message, JobStatus):
                message = StatusChanged(message)
            self.fork_client.connections[node_id].sendall(encode_frame(message))

    async def exchange(self, node_id, *messages, phase="final_output"):
        """Send, wait until the launcher has handled all, and return what it sent meanwhile."""
        self.send(node_id, *messages, BreakpointReached(phase))
        received = []
        while (message := await self.receive(node_id)) != Continue():
            received.append(message)
        return received

    async def receive(self, node_id):
        async with asyncio.timeout(60):
            return await receive_frame(self.fork_client.connections[node_id], DECODER)


@contextlib.asynccontextmanager
async def start_cluster(settings, start_step=1):
    """Yield a running job with node-0 as coordinator, and rank i on node-i."""
    fake = FakeCluster(settings)
    fake.cluster.start()
    try:
        await wait_until(lambda: len(fake.nodes) == settings.target_node_count)
        members = tuple(
            create_member(index, (index,) if index < settings.node.parameters.group_count else ())
            for index in range(settings.target_node_count)
        )
        await fake.exchange(
            "node-0",
            history.CoordinatorStarted(ballot=(1, 0)),
            *(history.NodeJoined(member_id=member.id) for member in members),
            JobStatus(state="running", nodes=members),
        )
        fake.send("node-0", history.RecoveryFinished(kind="start", step=start_step))
        await wait_until(lambda: fake.get_entries(history.RecoveryFinished))
        yield fake
    finally:
        await fake.cluster.close(0)


def run_scenario(scenario, start_step=1, **arguments):
    async def run():
        async with start_cluster(create_settings(**arguments), start_step) as fake:
            await scenario(fake)

    uvloop.run(run())
