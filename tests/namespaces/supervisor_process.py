"""A supervisor that executes a test's requests. Its argument is the descriptor of the channel."""

import ctypes
import os
import pickle
import select
import socket
import sys
import time
from unittest import mock

from tests.filesystem.channel import receive_object, send_object
from tests.filesystem.memory_storage import run_memory_server
from tests.image.sections import RecordingStore, create_sections, open_sections
from tideover import image
from tideover.errors import TideoverError
from tideover.filesystem import kernel_protocol
from tideover.image.contents import PlannedMemory
from tideover.image.records import decode_image
from tideover.paging.kernel.hashing import hash_page_range
from tideover.paging.library import load_library
from tideover.sandbox.sandbox import enter_sandbox
from tideover.support.channel import create_socket_pair
from tideover.tracing import safe_points
from tideover.tracing.batch import CallBatch
from tideover.tracing.queries import query_processes
from tideover.tracing.stopped import run_batches

FREEZE_TIMEOUT_SECONDS = 200
PR_SET_DUMPABLE = 4


class Requests:
    """Each public method is a request."""

    def __init__(self, sandbox, streams, server, server_events):
        self.sandbox, self.tracer, self.events = sandbox, sandbox.tracer, []
        self._streams, self._server, self._processes = streams, server, {}
        self._server_events, self._store = server_events, RecordingStore()
        self._context = image.ImageContext(
            sandbox.tracer,
            sandbox.confine_process,
            sandbox.saved_directories,
            dict(zip(("stdin", "stdout", "stderr"), streams, strict=True)),
            [],
            has_file_server=server is not None,
        )

    def start_process(self, command, environment, directory):
        self._attach_server()
        pid = self.sandbox.start_process(command, environment, directory, self._streams)
        self._context.root_pids.append(pid)
        return pid

    def get_events(self):
        return self.events

    def wait_for_server_failure(self):
        while not select.select([self._server_events], [], [], 0.01)[0]:
            self.events += self.tracer.handle_events()
        return receive_object(self._server_events)[0][1]

    def slow_down_steps(self):
        is_step_signal = safe_points.is_step_signal
        safe_points.is_step_signal = lambda info: time.sleep(0.001) or is_step_signal(info)

    def evaluate(self, expression):
        return eval(expression)

    def freeze(self, timeout_seconds=FREEZE_TIMEOUT_SECONDS):
        """Return each thread's context, by pid and tid. Each runs a call, as in a capture."""
        self._processes = self.tracer.freeze(timeout_seconds)
        answers = query_processes(self._processes.values())
        self.tracer.save_state(self.sandbox.saved_directories, answers, ())
        return {
            pid: {tid: thread.save_context() for tid, thread in process.threads.items()}
            for pid, process in self._processes.items()
        }

    def hash_pages(self, address, page_count):
        """Return each frozen process's digests of a range, which all its threads compute."""
        batches = {process: CallBatch() for process in self._processes.values()}
        for batch in batches.values():
            digests_address = batch.add_data(bytes(16 * page_count))
            batch.add_function_call(hash_page_range, address, page_count, digests_address)
        run_batches(
            (thread, batch)
            for process, batch in batches.items()
            for thread in process.threads.values()
        )
        return [batch.get_data(digests_address, 16 * page_count) for batch in batches.values()]

    def thaw(self):
        self.tracer.thaw()

    def capture(self):
        """Return the metadata, page sections and file snapshot of the frozen processes."""
        capture = image.inspect_trees(self._context, self._processes)
        capture.flush_mappings()
        snapshot = self._server and self._call_server("save", capture.file_references)
        return capture.encode(), create_sections(capture, self._store), snapshot

    def capture_range(self, address, page_count, extents):
        """Capture one process. Return a range, the copied count, and if it wrote its own pages."""
        capture = image.inspect_trees(self._context, self._processes)
        convert = PlannedMemory.convert_to_copy
        with mock.patch.object(
            PlannedMemory, "convert_to_copy", autospec=True, side_effect=convert
        ) as fallback:
            (pages,) = self._store.write_pages(capture, extents)
        (process,) = decode_image(capture.encode()).processes
        saved_pages = {
            run.offset + 4096 * index: pages[run.first_page + index]
            for area in process.state.address_space.areas
            for run in area.pages
            for index in range(run.page_count)
        }
        data = b"".join(
            saved_pages.get(address + 4096 * index, bytes(4096)) for index in range(page_count)
        )
        return data, self._store.copied_count, not fallback.called

    def restore(self, metadata, sections):
        with open_sections(sections) as pages:
            self._context.root_pids = image.restore_trees(self._context, metadata, pages)
        self._attach_server()
        self.tracer.thaw()

    def _attach_server(self):
        if self._server:
            self._call_server("attach", (1, 0, 0))

    def _call_server(self, *command):
        send_object(self._server, command)
        if isinstance(reply := receive_object(self._server)[0], Exception):
            raise reply
        return reply


def serve_requests(connection):
    (settings, server_settings, snapshot, user_id, clocks), streams = receive_object(connection)
    if user_id is not None:
        os.setgroups([])
        os.setresgid(user_id, user_id, user_id)
        os.setresuid(user_id, user_id, user_id)
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1)  # As after an exec.
    (commands, server_commands), (events, server_events) = (create_socket_pair() for _ in range(2))

    def run_file_server(descriptor):
        if "OLD_KERNEL" in os.environ:
            kernel_protocol.REQUESTED_FLAGS &= ~int(kernel_protocol.InitFlag.DIRECT_IO_ALLOW_MMAP)
        data = pickle.dumps(snapshot)
        run_memory_server(server_settings, descriptor, server_commands, server_events, data)

    load_library()  # A virtual CPU would select a variant that is not built.
    sandbox = enter_sandbox(
        settings,
        server_settings and run_file_server,
        [connection.fileno(), commands.fileno(), events.fileno(), *streams],
        [server_commands.fileno(), server_events.fileno()],
    )
    if clocks is not None:
        sandbox.continue_clocks(clocks)
    requests = Requests(sandbox, tuple(streams), server_settings and commands, events)
    while True:
        is_requested = connection in select.select([connection, sandbox.tracer], [], [])[0]
        requests.events += sandbox.tracer.handle_events()
        if is_requested:
            try:
                (name, *arguments), _ = receive_object(connection)
            except EOFError:
                os._exit(0)
            try:
                reply = getattr(requests, name)(*arguments)
            except (TideoverError, OSError) as error:
                reply = error
            send_object(connection, reply)


if __name__ == "__main__":
    serve_requests(socket.socket(fileno=int(sys.argv[1])))
