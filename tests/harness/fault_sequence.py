"""The faults that a job of any size goes through. Each one waits until the last has ended."""

import os
import random
import signal
import time

SQUEEZE_SHARE = 8


class FaultSequence:
    """Signals the nodes of a running `FaultDriver` job, whose `--notice` must be long enough."""

    def __init__(self, job, spare_count, poll_seconds=0.0):
        self._job = job
        self._spare_count = spare_count
        self._poll_seconds = poll_seconds
        self._departed_ids = set()
        self._generator = random.Random(1)
        self.status = None

    def wait_for_commits(self, count=1):
        """Wait until the job has all of its spares again, and then for `count` commits."""

        def is_settled(status):
            idle_nodes = [node for node in status.nodes if not node.ranks + node.incoming_ranks]
            return (
                status.state == "running"
                and self._departed_ids.isdisjoint(node.id for node in status.nodes)
                and len(idle_nodes) >= self._spare_count
            )

        self._wait_for_status(is_settled)
        for _ in range(count):
            step = self.status.committed_step
            self._wait_for_status(
                lambda status, step=step: is_settled(status) and status.committed_step > step
            )

    def reclaim_node(self):
        self._send_signal(os.kill, signal.SIGTERM, self._generator.sample(self._list_hosts(), 1))

    def reclaim_squeezed_nodes(self):
        """Reclaim one node in eight at once, among them a node and the holder of its copy."""
        hosts = {node.id: node for node in self._list_hosts()}
        node_ids = self._generator.sample(sorted(hosts), len(hosts))
        first_id = next(item for item in node_ids if set(hosts[item].replica_nodes) & hosts.keys())
        partner_id = next(item for item in hosts[first_id].replica_nodes if item in hosts)
        count = max(2, (len(hosts) + 1) // SQUEEZE_SHARE)
        selected_ids = list(dict.fromkeys([first_id, partner_id, *node_ids]))[:count]
        self._send_signal(os.kill, signal.SIGTERM, [hosts[item] for item in selected_ids])

    def kill_coordinator(self):
        nodes = [node for node in self.status.nodes if node.is_coordinator]
        self._send_signal(os.killpg, signal.SIGKILL, nodes)

    def kill_node(self):
        self._send_signal(os.killpg, signal.SIGKILL, self._generator.sample(self._list_hosts(), 1))

    def _list_hosts(self):
        return [node for node in self.status.nodes if node.ranks and not node.is_coordinator]

    def _send_signal(self, send, signal_number, nodes):
        for node in nodes:
            self._departed_ids.add(node.id)
            send(node.pid, signal_number)

    def _wait_for_status(self, predicate):
        def is_matching(status):
            if not (is_match := predicate(status)):
                time.sleep(self._poll_seconds)
            return is_match

        self.status = self._job.wait_for_status(is_matching)
