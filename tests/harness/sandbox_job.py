"""Runs a program with numbered gates through faults, and compares it with `mpiexec`."""

import shutil
import signal

from tests.harness import gated_jobs as gated
from tests.harness.commands import MPIEXEC, read_files


class SandboxJob:
    """Drives `job`, a `JobDriver` whose program calls `pass_gate`."""

    def __init__(self, job):
        self.job = job
        self.gates = job.gates
        self.stdout = ""
        self._reference_directory = None

    def add_input(self, name, data):
        (self.job.directory / name).write_bytes(data)

    def add_programs(self, *paths):
        for path in paths:
            shutil.copy(path, self.job.directory)

    def start(self, node_count, ranks_per_node, *arguments):
        """Checkpoints are taken only at faults and by `commit`, unless `arguments` differ."""
        self._reference_directory = self._reference_directory or self.job.copy_launch_directory()
        self._rank_count = node_count * ranks_per_node
        self._arguments = [node_count, ranks_per_node, *gated.RARE_CHECKPOINTS]
        self._arguments += arguments
        return gated.start_gated(self.job, *self._arguments)

    def advance_to_gate(self, index):
        """Return a status of the job while it waits at that gate, with an idle spare."""
        self.gates.open_count = index
        self._wait_for_arrival(index, 0)
        return self.job.wait_for_status(
            lambda status: (
                status.state in gated.ACTIVE_STATES
                and any(not node.ranks and not node.incoming_ranks for node in status.nodes)
            ),
            "an idle spare",
        )

    def commit(self):
        self.job.run_command("checkpoint")

    def reclaim(self, rank):
        status = self.advance_to_gate(self.gates.open_count)
        node = gated.find_node(status, rank)
        gated.reclaim(self.job, node)
        self.job.wait_for_status(lambda status: node.id not in {item.id for item in status.nodes})

    def kill(self, rank):
        """Return when the ranks have repeated the work up to the present gate."""
        status = self.advance_to_gate(self.gates.open_count)
        gated.kill_and_recover(self.job, gated.find_node(status, rank))
        self._wait_for_arrival(self.gates.open_count, self.gates.request_count)

    def stop_and_resume(self):
        launcher = self.job.launcher
        launcher.process.send_signal(signal.SIGINT)
        assert launcher.wait() == 130, launcher.stderr
        self.stdout += launcher.stdout
        gated.start_gated(self.job, *self._arguments)

    def run_through_faults(self):
        """The program has at least four gates. The kill undoes the work between the first two."""
        self.advance_to_gate(0)
        self.commit()
        self.advance_to_gate(1)
        self.kill(self._rank_count - 1)
        self.advance_to_gate(2)
        self.reclaim(0)
        self.advance_to_gate(3)
        self.stop_and_resume()

    def finish(self):
        """Return the job's summary."""
        self.gates.release()
        summary = self.job.finish()
        self.stdout += self.job.launcher.stdout
        return summary

    def assert_equal_to_mpiexec(self, *command, executable=MPIEXEC):
        """Compare the printed lines, and the files that `command` creates or changes.

        Its inputs are those of the first `start`.
        """
        directory = self._reference_directory
        inputs = read_files(directory)
        self.job.run_mpiexec(self._rank_count, *command, directory=directory, executable=executable)
        files = read_files(directory)
        expected_files = {name: data for name, data in files.items() if inputs.get(name) != data}
        assert expected_files
        assert self.job.read_output() == expected_files
        assert sorted(self.stdout.splitlines()) == sorted(gated.read_reference_lines(directory))

    def _wait_for_arrival(self, index, earlier_request_count):
        def has_arrived():
            is_new = self.gates.request_count > earlier_request_count
            return is_new and self.gates.arrivals[-1] == index

        self.job.wait_until(has_arrived, f"gate {index}")
