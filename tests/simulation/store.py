"""The store, whose requests can fail, take effect without a reply, or take effect late."""

from tests.simulation.links import Link
from tests.simulation.network import STORE
from tideover.protocol.identifiers import parse_epoch
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Record

RETRY_SECONDS = 0.4


class Store:
    def __init__(self, world):
        self._world = world
        job = JobDescription(
            format_version=FORMAT_VERSION,
            job_id="simulation",
            group_count=world.parameters.group_count,
            group_size=world.parameters.group_size,
            identity={},
        )
        self.records = [Record(index=0, kind="job", job=job)]
        self.bandwidth = Link(lambda: world.scenario.store_bundle_seconds)
        self.heartbeats = {}
        self.unsaved_work = None
        self.bundles = {}
        self.upload_times = {}
        self.corrupt_keys = set()
        self.outage_count = 0
        self.flaky_count = 0
        self.slowdown_count = 0

    def is_reachable(self, host):
        return not self.outage_count and self._world.network.can_send(host.id, STORE)

    def request(self, host, apply, reply=None, is_retried=True, may_land_late=False):
        """Call `apply` in the store, then `reply` with its result on `host`."""
        world, random = self._world, self._world.random

        def arrive():
            is_accepted = self.is_reachable(host) and not (may_land_late and host.read_only_count)
            if is_accepted and not (self.flaky_count and random.random() < 0.5):
                result = apply()
                if reply:
                    host.call_later(self._draw_latency(), reply, result)
                return
            if may_land_late and not host.read_only_count and random.random() < 0.15:
                world.call_later(random.choice([0, 1, 10]) * random.random(), apply)
            if is_retried:
                host.run(host.report_store_error)
                host.call_later(world.draw(RETRY_SECONDS), send)

        def send():
            world.call_later(self._draw_latency(), arrive)

        send()

    def append(self, record):
        if record.index >= len(self.records):
            self._world.invariants.check_append(record)
            self.records.append(record)
            self._world.trace(STORE, record)
        return self.records[record.index]

    def get_earlier_commit(self, earlier):
        commits = self.records[earlier.index].commits
        return next(item for item in commits if item.checkpoint_id == earlier.checkpoint_id)

    def write_heartbeat(self, node_id, heartbeat):
        if heartbeat is None:
            self.heartbeats.pop(node_id, None)
        else:
            self.heartbeats[node_id] = heartbeat

    def put_bundle(self, key, bundle):
        self.bundles[key] = bundle
        self.upload_times[key] = self._world.now
        self.corrupt_keys.discard(key)

    def collect_garbage(self, kept_ids, epoch):
        for key in list(self.bundles):
            if key[0] not in kept_ids and parse_epoch(key[0]) <= epoch:
                self._world.invariants.check_deletion(key)
                del self.bundles[key]

    def _draw_latency(self):
        seconds = 4.0 if self.slowdown_count else self._world.scenario.store_latency_seconds
        return seconds * self._world.random.random() ** 2
