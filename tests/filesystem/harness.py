"""Several groups on real mounts, with the agent's part of checkpoints, rollbacks and takeovers."""

import contextlib
import dataclasses
import fcntl
import multiprocessing.connection
import pickle
import socket
import struct
import subprocess
import sys
import termios
import textwrap
import threading
import time
from pathlib import Path

from tests.filesystem.channel import receive_object, send_object
from tideover.filesystem.settings import FileServerSettings
from tideover.support.channel import create_socket_pair

TIMEOUT_SECONDS = 200


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.005)
    return result


def receive_result(connection):
    assert multiprocessing.connection.wait([connection], TIMEOUT_SECONDS), "no reply"
    result, _ = receive_object(connection)
    if isinstance(result, Exception):
        raise result
    return result


class Rank:
    """A process in a group. `files` in its namespace has the descriptors that a restore reopens."""

    def __init__(self, init_connection):
        self.connection, rank_end = create_socket_pair()
        with rank_end:
            send_object(init_connection, None, [rank_end.fileno()])
        self.run("files = {}")

    def start(self, source, **variables):
        send_object(self.connection, (textwrap.dedent(source), variables))

    def has_result(self):
        return bool(multiprocessing.connection.wait([self.connection], 0))

    def get_result(self):
        return receive_result(self.connection)

    def run(self, source, **variables):
        """Return the value of the last expression of `source`, or raise its exception."""
        self.start(source, **variables)
        return self.get_result()


@dataclasses.dataclass
class GroupCheckpoint:
    segments: list
    blocks: dict
    rank_images: list


class Group:
    """One incarnation."""

    def __init__(self, job, index, checkpoint):
        self.index, self.ranks = index, []
        self.command_lock = threading.Lock()
        pairs = [create_socket_pair() for _ in range(4)]
        self._status, self._commands, self.events, self._init = (pair[0] for pair in pairs)
        snapshot = checkpoint and (checkpoint.segments, checkpoint.blocks)
        arguments = job.get_settings(index), job.user_id, job.is_old_kernel, pickle.dumps(snapshot)
        send_object(job.spawner, arguments, [pair[1].fileno() for pair in pairs])
        for pair in pairs:
            pair[1].close()
        self.server_pid = receive_result(self._status)

    def add_rank(self):
        self.ranks.append(Rank(self._init))
        return self.ranks[-1]

    def send_command(self, *command, descriptors=()):
        with self.command_lock:
            send_object(self._commands, command, descriptors)

    def run_command(self, *command):
        self.send_command(*command)
        return receive_result(self._commands)

    def take_checkpoint(self):
        """Save only this group."""
        images = [rank.run("operations.capture_image(files)") for rank in self.ranks]
        self.ranks[0].run("references.prepare_snapshot()")
        references = [reference for image in images for reference in image.references]
        return GroupCheckpoint(*self.run_command("save", references), images)

    def restore_ranks(self, images):
        for image in images:
            self.add_rank().run("files = operations.restore_image(image)", image=image)
            self.ranks[-1].run(image.restore_source)
        self.ranks[0].run("references.finish_restore()")

    def kill(self):
        if self._status.fileno() < 0:
            return
        send_object(self._status, None)
        receive_result(self._status)
        ranks = (rank.connection for rank in self.ranks)
        with self.command_lock:
            for connection in (self._status, self._commands, self._init, *ranks):
                connection.close()


class Job:
    """`job[group]` is that group's first rank. Use it as a context manager.

    With `is_old_kernel`, the servers do without FUSE_DIRECT_IO_ALLOW_MMAP, as before Linux 6.6.
    """

    def __init__(self, directory, group_count, user_id=0, is_old_kernel=False):
        self.is_old_kernel = is_old_kernel
        self.directory, self.group_count, self.user_id = Path(directory), group_count, user_id
        self.launch_directory = self.directory / "tmp" / "launch"
        self.launch_directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "mount").mkdir(exist_ok=True)
        self.groups, self.failures, self.lost_links, self.connections = [], [], [], []
        self.unreachable_groups, self._deferred_requests = set(), []
        self.generation = (1, 0, 0)
        self._threads, self._lock = [], threading.RLock()

    def get_settings(self, group):
        return FileServerSettings(
            job_id="job",
            group=group,
            group_count=self.group_count,
            shared_directories=(str(self.launch_directory), str(self.directory / "extra")),
            output_directory="/tideover/output",
            work_directory=str(self.directory / "mount"),
            private_directories=(str(self.directory / "tmp"),),
            read_only_directories=("/proc", str(self.launch_directory / ".venv")),
            hidden_paths=(str(self.launch_directory / "store"),),
            home_directory=str(self.directory / "home"),
        )

    def __enter__(self):
        self.spawner, spawner_end = create_socket_pair()
        with spawner_end:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "tests.filesystem.group_process", str(spawner_end.fileno())],
                cwd=Path(__file__).parents[2],
                pass_fds=[spawner_end.fileno()],
            )
        self.groups = [self.start_group(index, None) for index in range(self.group_count)]
        for group in self.groups:
            group.run_command("attach", self.generation)
            group.add_rank()
        return self

    def __exit__(self, *_):
        for group in self.groups:
            group.kill()
        for thread in self._threads:
            thread.join()
        self.spawner.close()
        self._process.wait()
        self._close_connections()

    def __getitem__(self, group):
        return self.groups[group].ranks[0]

    def take_checkpoint(self):
        images = [
            [rank.run("operations.capture_image(files)") for rank in group.ranks]
            for group in self.groups
        ]
        for group in self.groups:
            group.ranks[0].run("references.prepare_snapshot()")
        return [
            GroupCheckpoint(
                *group.run_command("save", [r for image in ranks for r in image.references]), ranks
            )
            for group, ranks in zip(self.groups, images, strict=True)
        ]

    def roll_back(self, checkpoint):
        """Replace every group. Each restores before any peer is reachable."""
        with self._lock:
            for group in self.groups:
                group.kill()
            self._close_connections()
            self.generation = (1, 0, self.generation[2] + 1)
            self.groups = [self.start_group(*item) for item in enumerate(checkpoint)]
            for group, saved in zip(self.groups, checkpoint, strict=True):
                group.restore_ranks(saved.rank_images)
            for group in self.groups:
                group.run_command("attach", self.generation)

    def take_over(self, index):
        """Replace one group at a new checkpoint, which is returned. The others keep running."""
        checkpoint = self.take_checkpoint()
        with self._lock:
            self.groups[index].kill()
            self.break_connections(index)
            replacement = self.groups[index] = self.start_group(index, checkpoint[index])
            replacement.restore_ranks(checkpoint[index].rank_images)
            for group in self.groups:
                group.run_command("drop_connections", (index,))
            replacement.run_command("attach", self.generation)
        return checkpoint

    def break_connections(self, index):
        with self._lock:
            for groups, outgoing, _ in self.connections:
                if index in groups:
                    outgoing.shutdown(socket.SHUT_RDWR)

    def get_connection(self, source, target):
        return [ends for groups, *ends in self.connections if groups == (source, target)][-1]

    def count_unread_bytes(self, source, target):
        incoming = self.get_connection(source, target)[1]
        return struct.unpack("i", fcntl.ioctl(incoming, termios.FIONREAD, bytes(4)))[0]

    def make_reachable(self):
        with self._lock:
            self.unreachable_groups.clear()
            while self._deferred_requests:
                self._connect(*self._deferred_requests.pop())

    def count_deferred_requests(self):
        return len(self._deferred_requests)

    def count_stored_bytes(self, inode):
        return [group.run_command("count_bytes").get(inode, 0) for group in self.groups]

    def wait_for_failure(self):
        return wait_until(lambda: self.failures)[0]

    def _close_connections(self):
        while self.connections:
            for end in self.connections.pop()[1:]:
                end.close()

    def start_group(self, index, checkpoint):
        group = Group(self, index, checkpoint)
        self._threads.append(threading.Thread(target=self._serve_events, args=(group,)))
        self._threads[-1].start()
        return group

    def _serve_events(self, group):
        with contextlib.suppress(EOFError), group.events:
            while True:
                (name, *arguments), _ = receive_object(group.events)
                if name == "connect":
                    self._connect(group, *arguments)
                else:
                    (self.failures if name == "failure" else self.lost_links).append(*arguments)

    def _connect(self, source, target, generation):
        with self._lock:
            if target in self.unreachable_groups:
                self._deferred_requests.append((source, target, generation))
                return
            if source not in self.groups:
                return
            outgoing, incoming = socket.socketpair()
            self.connections.append(((source.index, target), outgoing, incoming))
            ends = (self.groups[target], source.index, incoming), (source, target, outgoing)
            for group, peer, end in ends:
                with contextlib.suppress(OSError):  # The group has been killed.
                    command = "add_connection", peer, generation, end is outgoing
                    group.send_command(*command, descriptors=[end.fileno()])
