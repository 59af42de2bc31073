"""Gives the simulated ranks files of chunks, and runs the production collector on them.

`add_chunks` extends the simulator. Its delays have their own generator, so a seed's history is the
same with and without it. Run more seeds with `python -m tests.simulation.chunks A:B`.
"""

import contextlib
import random
import sys
from typing import NamedTuple

import pytest

from tests.simulation.host import Host
from tests.simulation.invariants import Invariants, require
from tests.simulation.ranks import Instance
from tests.simulation.run import run_scenario
from tests.simulation.scenarios import generate_scenario
from tests.simulation.world import World
from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunk_ids import create_origin, get_digest
from tideover.filesystem.content.chunks import compute_digest, get_chunk_key
from tideover.filesystem.content.extents import Extent
from tideover.filesystem.content.piece import GroupManifest
from tideover.filesystem.publication.chunk_collector import (
    ChunkCollector,
    PublishedCommit,
    create_references,
    read_horizon,
)
from tideover.protocol.events import PublishDone
from tideover.protocol.identifiers import NO_EPOCH, parse_epoch

JOB_ID = "simulation"
REWRITE_PERIODS = (1, 2, 5, 17)  # In iterations, one for each restart file.
VERSION_COUNT = 3  # The bytes of a restart file recur, as zeros do.
# As in a job of format 3, an import or an input.
INITIAL_FILES = {period: compute_digest(b"initial %d" % period) for period in REWRITE_PERIODS}


class Server:
    """The chunks of an instance. The `raise_*` methods are the calls of `FileService`."""

    def __init__(self, files):
        self.files, self.epoch = dict(files), NO_EPOCH

    def raise_for_load(self, checkpoint_id):
        self.epoch = max(self.epoch, parse_epoch(checkpoint_id))

    def raise_for_attach(self, generation, plan_epoch):
        self.epoch = max(self.epoch, generation, plan_epoch)

    def raise_for_snapshot(self, checkpoint_id):
        self.epoch = max(self.epoch, parse_epoch(checkpoint_id))

    def write_file(self, name, data):
        digest = compute_digest(data)
        known_ids = (item for item in self.files.values() if get_digest(item) == digest)
        self.files[name] = next(known_ids, digest + create_origin(JOB_ID, self.epoch))
        return self.files[name]


class LogPrefix(NamedTuple):
    """The log as a collector has read it before it was suspended."""

    records: list

    def read_tail(self):
        return self.records[-1]

    def read(self, index):
        return self.records[index]


class ChunkStore:
    """A deletion of a chunk only joins `deletions`, and takes effect later."""

    def __init__(self):
        self.keys, self.deletions = set(map(get_chunk_key, INITIAL_FILES.values())), []

    def list_keys(self, prefix):
        return sorted(key for key in self.keys if key.startswith(f"{prefix}/"))

    def list_directories(self, prefix):
        return sorted({key[len(prefix) + 1 :].partition("/")[0] for key in self.list_keys(prefix)})

    def put(self, key, data):
        self.keys.add(key)

    def delete(self, key):
        if key.startswith("chunks/"):
            self.deletions.append(key)
        else:
            self.keys.discard(key)

    def batch_writes(self):
        return contextlib.nullcontext(self)


class Chunks:
    """The chunks of one world. `deleted_keys` has each key whose deletion was ever requested."""

    def __init__(self, world):
        self.store, self.deleted_keys, self.written_keys = ChunkStore(), set(), set()
        self._world, self._random = world, random.Random(f"chunks {world.scenario.seed}")
        self._groups = range(world.parameters.group_count)
        self._servers, self._snapshots, self._collectors = {}, {}, {}

    def get_server(self, instance):
        return self._servers.setdefault(instance, Server(INITIAL_FILES))

    def load_snapshot(self, instance, bundle):
        self._servers[instance] = Server(self._snapshots[bundle.checkpoint_id, bundle.group])
        self._servers[instance].raise_for_load(bundle.checkpoint_id)

    def take_snapshot(self, instance, checkpoint_id):
        (server := self.get_server(instance)).raise_for_snapshot(checkpoint_id)
        self._snapshots[checkpoint_id, instance.group] = dict(server.files)

    def write_files(self, instance):
        server, iteration = self.get_server(instance), instance.image.iteration
        files = {
            period: b"%d %d %d" % (instance.group // 2, period, iteration // period % VERSION_COUNT)
            for period in REWRITE_PERIODS
            if iteration % period == 0
        }
        if iteration % 11 == 0:
            files[f"history {iteration}"] = b"%d %d" % (instance.group, iteration)
        for name, data in files.items():
            self.written_keys.add(key := get_chunk_key(server.write_file(name, data)))
            self._world.call_later(self._draw_delay(), self.store.keys.add, key)
        if server.epoch >= self._read_horizon():  # Others take no loss for damage.
            self._check_files(server.files, f"the running {instance.id}")

    def start_collection(self, host, checkpoint_id):
        """The collector may stall before and after it reads the log, even beyond its node's end."""

        def read_log():
            log = LogPrefix(list(self._world.store.records))
            self._world.call_later(self._draw_delay(), self._collect, host, checkpoint_id, log)

        if parse_epoch(checkpoint_id) >= self._read_horizon():
            self._check_checkpoint(checkpoint_id, "the published")
        if self._random.random() < 0.7:  # A publication may skip a commit.
            self._world.call_later(self._draw_delay(), read_log)

    def check_record(self, record):
        """A resume, an export, an import or the final publication can use each of these."""
        for commit in (*record.commits, *record.earlier, record.flush, record.output):
            if commit is not None:
                self._check_checkpoint(commit.checkpoint_id, f"record {record.index} with")

    def _read_horizon(self):
        return read_horizon(self.store, JOB_ID, LogPrefix(self._world.store.records))

    def _collect(self, host, checkpoint_id, log):
        if host not in self._collectors:
            self._collectors[host] = ChunkCollector(self.store, JOB_ID, log, self._read_references)
        collector, published = self._collectors[host], None
        collector._log = log
        if self._random.random() < 0.8:  # Otherwise the manifests are incomplete.
            commits = (item for record in log.records for item in record.commits)
            digests = next(item.digests for item in commits if item.checkpoint_id == checkpoint_id)
            published = PublishedCommit(digests, self._create_references(checkpoint_id))
        with contextlib.suppress(CorruptDataError):
            collector.collect_garbage(checkpoint_id, published)
        keys, self.store.deletions = sorted(self.store.deletions), []
        self.deleted_keys.update(keys)
        self.check_record(self._world.store.records[-1])
        for key in keys:
            self._world.call_later(self._draw_delay(), self.store.keys.discard, key)

    def _read_references(self, commit):
        store, keys = self._world.store, {(commit.checkpoint_id, group) for group in self._groups}
        if keys - store.bundles.keys() or keys & store.corrupt_keys or self._random.random() < 0.05:
            raise CorruptDataError(f"{commit.checkpoint_id} cannot be read")
        return self._create_references(commit.checkpoint_id)

    def _create_references(self, checkpoint_id):
        return create_references(
            (GroupManifest([], [], 0), [tuple(Extent(0, 1, item) for item in files.values())])
            for files in (self._snapshots[checkpoint_id, group] for group in self._groups)
        )

    def _check_checkpoint(self, checkpoint_id, subject):
        for group in self._groups:
            self._check_files(self._snapshots[checkpoint_id, group], f"{subject} {checkpoint_id}")

    def _check_files(self, files, subject):
        lost_keys = self.deleted_keys.intersection(map(get_chunk_key, files.values()))
        require(not lost_keys, f"P1: {subject} needs the deleted {sorted(lost_keys)[:1]}")

    def _draw_delay(self):
        return self._random.choice([0.1, 0.1, 0.1, 2, 20]) * self._random.random()


def add_chunks(monkeypatch):
    """Give each new world the attribute `chunks`."""

    def call_before(owner, name):
        def add_hook(hook):
            method = getattr(owner, name)

            def call_both(*arguments):
                hook(*arguments)
                return method(*arguments)

            monkeypatch.setattr(owner, name, call_both)

        return add_hook

    @call_before(World, "run")
    def create_chunks(world):
        world.chunks = Chunks(world)

    @call_before(Instance, "_finish_load")
    def load_snapshot(instance, bundle, is_corrupt):
        instance._world.chunks.load_snapshot(instance, bundle)

    @call_before(Instance, "resume")
    def attach_server(instance, generation):
        if generation != instance.generation:
            plan_epoch = instance._host.machine.agent.plan.header.epoch
            instance._world.chunks.get_server(instance).raise_for_attach(generation, plan_epoch)

    @call_before(Instance, "_finish_iteration")
    def write_files(instance):
        instance._world.chunks.write_files(instance)

    @call_before(Instance, "_finish_capture")
    def take_snapshot(instance, order):
        instance._world.chunks.take_snapshot(instance, order.checkpoint_id)

    @call_before(Invariants, "check_append")
    def check_record(invariants, record):
        invariants._world.chunks.check_record(record)

    @call_before(Host, "deliver")
    def start_collection(host, event):
        if isinstance(event, PublishDone) and event.key[1] == 0:
            commits = (item for record in host.world.store.records for item in record.commits)
            if any(item.checkpoint_id == event.key[0] for item in commits):
                host.world.chunks.start_collection(host, event.key[0])


if __name__ == "__main__":
    add_chunks(pytest.MonkeyPatch())
    written_count = deleted_count = 0
    for seed in range(*map(int, sys.argv[1].split(":"))):
        print(f"seed {seed}", end="\r", flush=True)
        chunks = run_scenario(generate_scenario(seed)).chunks
        written_count += len(chunks.written_keys)
        deleted_count += len(chunks.deleted_keys)
    print(f"no seed failed; {deleted_count} of {written_count} chunks were deleted")
