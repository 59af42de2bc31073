"""Runs N ranks in G groups on `MpiService`, in this process, without a sandbox or an agent.

`python -m tests.data_plane.harness [--cut-seconds S] RANK_COUNT GROUP_SIZE COMMAND...` prints the
ranks' output in the order of the ranks.
"""

import argparse
import contextlib
import mmap
import os
import select
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tideover.mpi.service import MpiService
from tideover.mpi.settings import MpiSettings
from tideover.support.libc import create_memory_file, open_process_descriptor

NO_LIMIT = 1 << 62
TIMEOUT_SECONDS = 240
_WORD_SPACING = 16


class RankError(Exception):
    """A rank has reported a failure, or exited with a status other than 0."""


class _Host:
    """The supervisor and the agent of one group's incarnation."""

    def __init__(self, job):
        self._job = job
        self.is_parked = False

    def request_connection(self, rank, peer_rank):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
        for end, owner, peer in zip(ends, (rank, peer_rank), (peer_rank, rank), strict=True):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._job.connections.append(end)
            self._job.get_service(owner).add_connection(owner, peer, os.dup(end.fileno()))

    def report_link_lost(self, rank, peer_rank):
        self._job.lost_links.append((rank, peer_rank))

    def report_blocked(self, rank, description):
        self._job.blocked[rank] = description

    def report_boundary(self, rank, step):
        self._job.boundaries[rank] = step

    def report_parked(self):
        self.is_parked = True

    def report_failure(self, rank, message):
        self._job.failures.append((rank, message))


class MpiJob(contextlib.AbstractContextManager):
    """Starts the ranks. They are served only while a method of this object runs.

    Attributes:
        boundaries: The step at which each rank has last waited.
        blocked: What each rank has last reported about a wait.
        cut_count: How often `replace_groups` has run.
    """

    def __init__(
        self,
        command,
        rank_count,
        group_size=None,
        *,
        environment=None,
        working_directory=None,
        reduction_order="mpich",
        limit=NO_LIMIT,
    ):
        self.rank_count, self.group_size = rank_count, group_size or rank_count
        self.group_count = -(-rank_count // self.group_size)
        self.boundaries, self.blocked, self.failures, self.lost_links = {}, {}, [], []
        self.connections, self.cut_count = [], 0
        self._reduction_order = reduction_order
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="mpi")
        self._directory = Path(self._temporary_directory.name)
        self._words_descriptor = create_memory_file("words")
        size = 8 * _WORD_SPACING * (1 + rank_count)
        os.ftruncate(self._words_descriptor, size)
        self._words = memoryview(mmap.mmap(self._words_descriptor, size)).cast("q")
        self._words[0] = limit
        self._hosts = [_Host(self) for _ in range(self.group_count)]
        self.services = [self._create_service(group) for group in range(self.group_count)]
        command = list(map(str, command))
        for service in self.services:
            service.install_client(command, self._directory)
        self.processes = []
        for rank in range(rank_count):
            variables = (
                os.environ | (environment or {}) | self.get_service(rank).get_environment(rank)
            )
            with (self._directory / f"{rank}.out").open("wb") as output:
                self.processes.append(
                    subprocess.Popen(
                        command,
                        env=variables,
                        cwd=working_directory,
                        stdin=subprocess.DEVNULL,
                        stdout=output,
                    )
                )
        self._exit_descriptors = [open_process_descriptor(item.pid) for item in self.processes]

    def _create_service(self, group):
        ranks = range(self.rank_count)[group * self.group_size :][: self.group_size]
        settings = MpiSettings(
            rank_count=self.rank_count,
            first_rank=ranks.start,
            local_rank_count=len(ranks),
            group_size=self.group_size,
            words_descriptor=self._words_descriptor,
            limit_offset=0,
            step_offsets=tuple(8 * _WORD_SPACING * (1 + rank) for rank in ranks),
            socket_path=str(self._directory / f"{group}.socket"),
            reduction_order=self._reduction_order,
        )
        return MpiService(settings, self._hosts[group])

    def __exit__(self, *exception):
        for process, descriptor in zip(self.processes, self._exit_descriptors, strict=True):
            process.kill()
            process.wait()
            os.close(descriptor)
        for item in (*self.services, *self.connections):
            item.close()
        os.close(self._words_descriptor)
        self._temporary_directory.cleanup()

    def get_service(self, rank):
        return self.services[rank // self.group_size]

    def get_steps(self):
        return list(self._words[_WORD_SPACING::_WORD_SPACING])

    def has_ended(self):
        return all(process.poll() is not None for process in self.processes)

    def read_outputs(self):
        paths = (self._directory / f"{rank}.out" for rank in range(self.rank_count))
        return [path.read_text() for path in paths]

    def serve_once(self, timeout_seconds):
        """Raise `RankError` after a rank's failure."""
        poller = select.poll()
        for process, descriptor in zip(self.processes, self._exit_descriptors, strict=True):
            if process.returncode is None:
                poller.register(descriptor, select.POLLIN)
        for service in self.services:
            poller.register(service, select.POLLIN)
        poller.poll(1000 * timeout_seconds)
        for service in self.services:
            service.handle_events()
        if self.failures:
            raise RankError(self.failures[0][1])
        for rank, process in enumerate(self.processes):
            if process.poll():
                raise RankError(f"Rank {rank} exited with {process.returncode}.")

    def wait_until(self, predicate, timeout_seconds=TIMEOUT_SECONDS):
        deadline = time.monotonic() + timeout_seconds
        while not predicate():
            if time.monotonic() > deadline:
                raise TimeoutError(f"steps={self.get_steps()}, blocked={self.blocked}")
            self.serve_once(0.02)

    def finish(self, cut_seconds=None, timeout_seconds=TIMEOUT_SECONDS, *, backs_off=False):
        """Return each rank's standard output.

        With `cut_seconds`, try `cut_anywhere` at that interval. The cuts replace each group in
        turn, and then all groups. On a loaded machine the ranks barely advance in that time, so
        with `backs_off` it grows once half of `timeout_seconds` has passed.
        """
        deadline = time.monotonic() + timeout_seconds
        choices = [*([group] for group in range(self.group_count)), range(self.group_count)]
        while cut_seconds is not None and not self.has_ended() and time.monotonic() < deadline:
            cut_time = time.monotonic() + cut_seconds
            while (remaining_seconds := cut_time - time.monotonic()) > 0:
                self.serve_once(remaining_seconds)
            self.cut_anywhere(choices[self.cut_count % len(choices)])
            if backs_off and deadline - time.monotonic() < timeout_seconds / 2:
                cut_seconds *= 1.05
        self.wait_until(self.has_ended, deadline - time.monotonic())
        self.serve_once(0)
        return self.read_outputs()

    def set_limit(self, limit):
        self._words[0] = limit
        for service in self.services:
            service.wake_ranks()

    def run_to_step(self, step):
        """Return whether all ranks wait at `step`. Otherwise they have ended."""
        self.set_limit(step)
        expected = dict.fromkeys(range(self.rank_count), step)
        self.wait_until(lambda: self.boundaries == expected or self.has_ended())
        return not self.has_ended()

    def count_bytes_in_flight(self):
        return sum(service.get_status().byte_balance for service in self.services)

    def park(self):
        for host, service in zip(self._hosts, self.services, strict=True):
            host.is_parked = False
            service.park()
        self.wait_until(lambda: all(host.is_parked for host in self._hosts))
        self.wait_until(lambda: all(service.is_parked() for service in self.services))
        for service in self.services:
            service.start_drain()
        self.wait_until(lambda: not self.count_bytes_in_flight())
        for service in self.services:
            service.stop_drain()

    def unpark(self):
        for service in self.services:
            service.unpark()

    def replace_groups(self, groups):
        """Discard the engines of the parked `groups`, and attach new ones from their saved state.

        Unlike a restore, this keeps the processes, which are not frozen. So it needs ranks that
        have all attached, or whose remaining processes never will.
        """
        for group in groups:
            data, streams = save_service(self.services[group])
            self.services[group].close()
            self.services[group] = self._create_service(group)
            self.services[group].restore(data, streams)
        for group in set(range(self.group_count)) - set(groups):
            self.services[group].drop_connections(set(groups))
        if len(groups) == self.group_count:
            while self.connections:
                self.connections.pop().close()
        self.cut_count += 1

    def cut_anywhere(self, groups):
        """Replace `groups` wherever the ranks are.

        Return whether they were replaced. Nothing happens while a rank is before MPI_Init.
        """
        statuses = [service.get_status() for service in self.services]
        running_ranks = {rank for rank, item in enumerate(self.processes) if item.poll() is None}
        if not running_ranks <= {rank for item in statuses for rank in item.unfinalized_ranks}:
            return False
        self.park()
        self.replace_groups(groups)
        self.unpark()
        return True


def save_service(service):
    """Return the arguments of `MpiService.restore`."""
    streams = {}

    def copy_stream(index, stream):
        stream.read_into(view := memoryview(bytearray(stream.size)), 0)
        streams[index] = lambda start, end: [(start, end - start, view[start:end])]

    return service.save(copy_stream), streams


def run_ranks(
    command, rank_count, group_size=None, *, cut_seconds=None, backs_off=False, **options
):
    """Return each rank's standard output, or raise `RankError`. See `MpiJob` for `options`."""
    with MpiJob(command, rank_count, group_size, **options) as job:
        return job.finish(cut_seconds, backs_off=backs_off)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cut-seconds", type=float)
    parser.add_argument("rank_count", type=int)
    parser.add_argument("group_size", type=int)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with MpiJob(options.command, options.rank_count, options.group_size) as job:
        try:
            job.finish(options.cut_seconds, timeout_seconds=3600)
        finally:
            print("".join(job.read_outputs()), end="")
            print(f"steps={job.get_steps()} cut_count={job.cut_count}", file=sys.stderr)


if __name__ == "__main__":
    main()
