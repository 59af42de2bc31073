"""Runs a command under `--sandbox` through faults, and compares it with `mpiexec`."""

import shutil
import signal
import socketserver
import subprocess
import threading
from pathlib import Path

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import MPIEXEC, TIMEOUT_SECONDS, read_files, wait_until
from tideover.rank.compiled.environment import COLLECTIVE_VARIABLES

PROGRAMS = Path(__file__).with_name("programs")


class GateServer(socketserver.ThreadingTCPServer):
    """Answers programs/gate.py. `arrivals` has the gates asked for, without direct repeats."""

    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), None)
        self.open_count = 0
        self.arrivals = []
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def finish_request(self, request, client_address):
        if data := request.recv(1):
            if self.arrivals[-1:] != [data[0]]:
                self.arrivals.append(data[0])
            request.sendall(bytes([data[0] < self.open_count]))

    def handle_error(self, request, client_address):
        pass  # A killed rank resets its connection.

    def close(self):
        self.shutdown()
        self.server_close()


class SandboxJob:
    """`job` is a `JobDriver`. Its directory is the launch directory, and holds the store."""

    def __init__(self, job, reference_directory):
        self.job = job
        self.gates = GateServer()
        self.stdout = ""
        self._reference_directory = reference_directory
        self._input_names = set()

    def add_input(self, name, data):
        for directory in (self.job.directory, self._reference_directory):
            (directory / name).write_bytes(data)
        self._input_names.add(name)

    def add_programs(self, *names):
        for name in ("gate.py", *names):
            self.add_input(name, (PROGRAMS / name).read_bytes())
            for directory in (self.job.directory, self._reference_directory):
                shutil.copymode(PROGRAMS / name, directory / name)

    def start(self, node_count, ranks_per_node, *arguments):
        """Checkpoints are taken only at faults and by `commit`, unless `arguments` differ."""
        self._rank_count = node_count * ranks_per_node
        self._arguments = [node_count, ranks_per_node, "--sandbox", *gated.RARE_CHECKPOINTS]
        self._arguments += arguments
        self.job.environment["GATE_PORT"] = str(self.gates.server_address[1])
        self.job.environment["PYTHONDONTWRITEBYTECODE"] = "1"
        return gated.start_gated(self.job, *self._arguments)

    def advance_to_gate(self, index):
        """Return a status of the job while it waits at that gate, with an idle spare."""
        self.gates.open_count = index
        self._wait_for_arrival(index, 0)
        return self.job.wait_for_status(
            lambda status: (
                status.state == "running"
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
        arrival_count = len(self.gates.arrivals)
        gated.kill_and_recover(self.job, gated.find_node(status, rank))
        self._wait_for_arrival(self.gates.open_count, arrival_count)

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
        self.gates.open_count = 256
        summary = self.job.finish()
        self.stdout += self.job.launcher.stdout
        return summary

    def assert_equal_to_mpiexec(self, *command):
        """Each rank's lines go to a file of their own there, since `mpiexec` would mix them."""
        directory = self._reference_directory
        environment = {**self.job.environment, **COLLECTIVE_VARIABLES}
        del environment["GATE_PORT"]
        subprocess.run(
            [MPIEXEC, "-n", str(self._rank_count), "-outfile-pattern", ".stdout-%r", *command],
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            check=True,
            timeout=TIMEOUT_SECONDS,
        )
        files = read_files(directory)
        texts = [files.pop(name).decode() for name in list(files) if name.startswith(".stdout-")]
        expected_files = {name: files[name] for name in files.keys() - self._input_names}
        assert expected_files
        assert read_files(self.job.output_path) == expected_files
        expected_lines = [line for text in texts for line in text.splitlines()]
        assert sorted(self.stdout.splitlines()) == sorted(expected_lines)

    def _wait_for_arrival(self, index, earlier_count):
        def has_arrived():
            assert self.job.launcher.process.poll() is None, self.job.launcher.stderr
            return self.gates.arrivals[earlier_count:][-1:] == [index]

        wait_until(has_arrived, f"gate {index}")
