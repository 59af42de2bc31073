"""MPI for one unprotected process on a machine that has no MPI library.

The process loads tideover's client, and a child serves it as a supervisor would.
"""

import contextlib
import ctypes
import os
import select
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from tideover.mpi.interface.build import build_libraries
from tideover.support.libc import Call, call_kernel, create_memory_file, open_process_descriptor

_PR_SET_PTRACER = 0x59616D61


def load_serial_library() -> None:
    """Make mpi4py find a world of one rank."""
    for variable in ("PMI_SIZE", "OMPI_COMM_WORLD_SIZE"):
        if int(os.environ.get(variable, "1")) > 1:
            raise RuntimeError(
                f"mpiexec has started {os.environ[variable]} ranks, but mpi4py cannot load its MPI "
                "library; set MPI4PY_LIBMPI, or start the program with `tideover run`"
            )
    command = [sys.executable, "-P", "-m", __name__, str(os.getpid())]
    # An intermediate process forks the server, so the program has no child to wait for.
    reply = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=True)
    server_pid, socket_path = reply.stdout.decode().split(maxsplit=1)
    # With Yama, only an ancestor could otherwise read this process's memory.
    with contextlib.suppress(OSError):  # The kernel has no Yama.
        call_kernel(Call.PRCTL, _PR_SET_PTRACER, int(server_pid))
    variables = {"TIDEOVER_MPI_SOCKET": socket_path, "TIDEOVER_MPI_RANK": "0"}
    os.environ.update(variables)
    ctypes.CDLL(str(build_libraries() / "mpich.so"), os.RTLD_GLOBAL)
    for name in variables:
        del os.environ[name]


class _SerialHost:
    """A world of one rank has no links, no step limit and no checkpoints."""

    def __init__(self, pid: int) -> None:
        self._pid = pid

    def report_failure(self, rank: int, message: str) -> None:
        print(f"tideover: {message}", file=sys.stderr, flush=True)
        os.kill(self._pid, signal.SIGKILL)

    def __getattr__(self, name: str) -> object:
        return lambda *_: None


def _serve_process(pid: int) -> None:
    from tideover.mpi import service, settings
    from tideover.protocol.steps import NO_LIMIT

    service.build_libraries()
    exit_descriptor = open_process_descriptor(pid)
    if os.fork():
        return
    os.setsid()  # A Ctrl-C must not end the server before the program's MPI_Finalize.
    words_descriptor = create_memory_file("words")
    os.write(words_descriptor, NO_LIMIT.to_bytes(4096, "little"))
    with tempfile.TemporaryDirectory(prefix="tideover-mpi-") as directory:
        mpi_settings = settings.MpiSettings(
            rank_count=1,
            first_rank=0,
            local_rank_count=1,
            group_size=1,
            words_descriptor=words_descriptor,
            limit_offset=0,
            step_offsets=(128,),
            socket_path=str(Path(directory, "socket")),
        )
        mpi = service.MpiService(mpi_settings, _SerialHost(pid))  # type: ignore[arg-type]
        print(os.getpid(), mpi_settings.socket_path, end="", flush=True)
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        while exit_descriptor not in select.select([exit_descriptor, mpi.fileno()], [], [])[0]:
            mpi.handle_events()


if __name__ == "__main__":
    _serve_process(int(sys.argv[1]))
