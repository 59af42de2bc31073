"""Random file operations, checkpoints, rollbacks, moves and faulty publications."""

import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest import mock

from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, rule

from tests.output.support import (
    MemoryStore,
    capture_section,
    get_file_contents,
    read_tree,
    restore_section,
)
from tideover.errors import StoreError
from tideover.output import restore, scanner
from tideover.output.chunks import upload_chunks
from tideover.output.directory import OutputDirectory
from tideover.output.publisher import Publisher

PATHS = st.sampled_from(["a", "b", "a.b", "a/b", "d/a", "d/e/f"])
CONTENTS = st.binary(max_size=20) | st.sampled_from([b"12345678", b"abcdefgh" * 2])
INDICES = st.integers(0, 100)
TYPE_CLASH_ERRORS = (FileExistsError, FileNotFoundError, IsADirectoryError, NotADirectoryError)


class OutputMachine(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.patch = mock.patch.multiple(scanner, BLOCK_SIZE=8, MAX_CHUNKS_PER_BLOCK=3)
        self.patch.start()
        self.root = Path(tempfile.mkdtemp())
        self.directory = OutputDirectory(self.root / "rank")
        self.store = MemoryStore()
        self.publishers = [Publisher(self.store), Publisher(self.store)]
        self.checkpoints = []

    def get_checkpoint(self, index):
        return self.checkpoints[-1 - index % len(self.checkpoints)]

    @initialize()
    def start_job(self):
        self.take_checkpoint(is_stored=False)

    @rule(writes=st.lists(st.tuples(PATHS, CONTENTS, st.sampled_from(["wb", "ab", "r+b"]))))
    def write_files(self, writes):
        for path, data, mode in writes:
            with suppress(*TYPE_CLASH_ERRORS):
                (self.directory.path / path).parent.mkdir(parents=True, exist_ok=True)
                with open(self.directory.path / path, mode) as file:
                    file.write(data)

    @rule(path=PATHS)
    def remove_path(self, path):
        shutil.rmtree(self.directory.path / path, ignore_errors=True)
        with suppress(*TYPE_CLASH_ERRORS):
            (self.directory.path / path).unlink()

    @rule(source=PATHS, destination=PATHS)
    def rename_path(self, source, destination):
        with suppress(OSError):
            os.replace(self.directory.path / source, self.directory.path / destination)

    @rule(path=PATHS, mode=st.sampled_from([0o700, 0o755]))
    def change_mode(self, path, mode):
        with suppress(*TYPE_CLASH_ERRORS):
            (self.directory.path / path).chmod(mode)

    @rule(is_stored=st.booleans())
    def take_checkpoint(self, is_stored):
        section = capture_section(self.directory)
        self.checkpoints.append((section, read_tree(self.directory.path)))
        if is_stored:
            self.directory.mark_stored(upload_chunks(self.store, section))

    @rule(index=INDICES, is_new_node=st.booleans(), chunk_count=st.none() | st.integers(0, 3))
    def restore_checkpoint(self, index, is_new_node, chunk_count):
        section, expected = self.get_checkpoint(index)
        if is_new_node:
            self.directory = OutputDirectory(Path(tempfile.mkdtemp(dir=self.root)))
        staging_directory = Path(tempfile.mkdtemp(dir=self.root))
        if chunk_count is not None:
            remaining = list(range(chunk_count))

            def verify_or_interrupt(data, reference, source):
                if not remaining:
                    raise InterruptedError
                remaining.pop()
                return data

            with (
                mock.patch.object(restore, "verify_chunk", verify_or_interrupt),
                suppress(InterruptedError),
            ):
                restore_section(self.directory, section, self.store, staging_directory)
        restore_section(self.directory, section, self.store, staging_directory)
        assert read_tree(self.directory.path) == expected

    @rule(
        index=INDICES,
        node=st.integers(0, 1),
        request_count=st.none() | st.integers(0, 15),
        is_suspended=st.booleans(),
    )
    def publish_checkpoint(self, index, node, request_count, is_suspended):
        self.store.remaining_request_count = request_count
        self.store.suspends_guarded_writes = is_suspended
        try:
            self.publishers[node].publish(0, self.get_checkpoint(index)[0], lambda: True)
        except StoreError:
            self.publishers[node] = Publisher(self.store)
        self.store.remaining_request_count = None
        self.store.suspends_guarded_writes = False

    @rule()
    def resume_stale_writers(self):
        self.store.resume_writes()

    @rule(index=INDICES, node=st.integers(0, 1), request_count=st.integers(0, 15))
    def publish_final_output(self, index, node, request_count):
        section, expected = self.get_checkpoint(index)
        self.store.remaining_request_count = request_count
        with suppress(StoreError):
            Publisher(self.store).publish_final({0: section}, ("final", 0), 1, lambda: True)
        self.store.remaining_request_count = None
        self.publishers[node].publish_final({0: section}, ("final", 0), 1, lambda: True)
        self.publishers[1 - node].publish(0, self.get_checkpoint(1)[0], lambda: False)
        assert self.store.read_output() == get_file_contents(expected)

    def teardown(self):
        try:
            self.take_checkpoint(is_stored=False)
            self.publish_final_output(0, node=0, request_count=0)
        finally:
            self.patch.stop()
            shutil.rmtree(self.root)


TestOutputMachine = OutputMachine.TestCase
TestOutputMachine.settings = settings(
    max_examples=80, stateful_step_count=40, deadline=None, derandomize=True, database=None
)
