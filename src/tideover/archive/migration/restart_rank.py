"""Starts a rank of a migrated job with restart files. The arguments are the model's command.

It restarts a model that had the client or markers from its restart files, once. From then on the
model is saved like any other program, with this process as its parent.
"""

import contextlib
import os
import re
import signal
import socket
import stat
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import xxhash

from tideover.archive.released.restart_files import FileTail
from tideover.filesystem.settings import IMPORT_DIRECTORY

LAUNCH_NAME, CLIENT_NAME = "{rank}/launch", "{rank}/client"
_PLACEHOLDER = re.compile(r"\{(step|rank)(?::0([0-9]{1,2})d?)?\}")
_TAIL_BYTES = 256
_POLL_SECONDS = 0.1

Signatures = dict[Path, tuple[int, ...]]


class RestartLaunch(msgspec.Struct, frozen=True, kw_only=True):
    """How one rank starts.

    Attributes:
        owns_directory: The rank runs the hook in `directory`, and cleans it at the end.
        waiting_rank_count: With a shared directory, the number of ranks. Otherwise 0.
        step: That of the restart files, or None at the job's beginning.
        restart_paths: The restart files in `directory`.
        tails: The ends of the files to which the model was appending.
    """

    directory: str
    owns_directory: bool
    waiting_rank_count: int
    step: int | None
    has_client: bool
    hook: tuple[str, ...]
    restart_paths: list[str]
    tails: list[FileTail]


def main() -> None:
    """Run the hook and the model, and exit like the model."""
    rank = int(os.environ["TIDEOVER_MPI_RANK"])
    data = Path(IMPORT_DIRECTORY, LAUNCH_NAME.format(rank=rank)).read_bytes()
    launch = msgspec.msgpack.decode(data, type=RestartLaunch)
    os.chdir(launch.directory)
    os.environ["PWD"] = launch.directory
    hook_files = _run_hook(launch, rank) if launch.owns_directory else {}
    _wait_for_ranks(launch, "started", rank)
    exit_code = _run_model(launch, Path(IMPORT_DIRECTORY, CLIENT_NAME.format(rank=rank)))
    if exit_code < 0:
        with contextlib.suppress(OSError):
            signal.signal(-exit_code, signal.SIG_DFL)
        os.kill(os.getpid(), -exit_code)
    if exit_code == 0:
        _wait_for_ranks(launch, "exited", rank)
        _check_tails(launch)
        for path, signature in _list_signatures().items() if launch.owns_directory else ():
            # The releases published neither.
            if hook_files.get(path) == signature or stat.S_ISLNK(signature[0]):
                path.unlink()
    sys.exit(exit_code)


def _run_hook(launch: RestartLaunch, rank: int) -> Signatures:
    """Return the inputs that it has changed, and the files that it has created."""
    if launch.step is None or not launch.hook:
        return {}
    values, before = {"step": launch.step, "rank": rank}, _list_signatures()
    words = [
        _PLACEHOLDER.sub(lambda match: str(values[match[1]]).zfill(int(match[2] or 0)), word)
        for word in launch.hook[1:]
    ]
    if exit_code := subprocess.run([launch.hook[0], *words], stdout=2, check=False).returncode:
        _fail(f"--restart-hook failed for step {launch.step} with the exit code {exit_code}")
    after = _list_signatures()
    saved_paths = set(map(Path, (*launch.restart_paths, *(tail.path for tail in launch.tails))))
    if lost_paths := (before.keys() & saved_paths) - after.keys():
        _fail(f"--restart-hook has moved or removed {str(min(lost_paths))!r}")
    changed_paths = {path for path, signature in after.items() if before.get(path) != signature}
    return {path: after[path] for path in changed_paths - saved_paths}


def _run_model(launch: RestartLaunch, client_directory: Path) -> int:
    """The client asks for its restart directory, and is never told to write a checkpoint."""
    if not launch.has_client:
        return subprocess.call(sys.argv[1:])
    connection, model_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with model_end:
        os.environ["TIDEOVER_CLIENT_DESCRIPTOR"] = str(model_end.fileno())
        model = subprocess.Popen(sys.argv[1:], pass_fds=[model_end.fileno()])
    with contextlib.suppress(ConnectionError):
        while request := connection.recv(4096):
            is_restart = request.strip() == b"restart" and launch.step is not None
            connection.send(bytes(client_directory) if is_restart else b"-")
    return model.wait()


def _list_signatures() -> Signatures:
    paths = (
        Path(parent, name) for parent, *names in os.walk(".") for name in (*names[0], *names[1])
    )
    return {
        path: (status.st_mode, status.st_ino, status.st_size, status.st_mtime_ns)
        for path in paths
        if not stat.S_ISDIR((status := path.lstat()).st_mode)
    }


def _wait_for_ranks(launch: RestartLaunch, name: str, rank: int) -> None:
    """A barrier of the ranks that share a directory. Only the model may use MPI."""
    if launch.waiting_rank_count:
        (directory := Path(IMPORT_DIRECTORY, name)).mkdir(exist_ok=True)
        (directory / str(rank)).touch()
        while len(os.listdir(directory)) < launch.waiting_rank_count:
            time.sleep(_POLL_SECONDS)


def _check_tails(launch: RestartLaunch) -> None:
    """The model may have rotated or removed such a file, but not started it again."""
    for tail in launch.tails:
        with contextlib.suppress(FileNotFoundError), open(tail.path, "rb") as file:
            # HDF5 updates metadata anywhere in a file when it appends.
            size = 0 if file.read(4) == b"\x89HDF" else min(tail.size, _TAIL_BYTES)
            digest = xxhash.xxh3_64_intdigest(os.pread(file.fileno(), size, tail.size - size))
            if os.fstat(file.fileno()).st_size < tail.size or digest != tail.digest:
                _fail(f"the restarted model has overwritten the first records of {tail.path!r}")


def _fail(message: str) -> None:
    sys.exit(
        f"tideover: {message}. To continue the job from its restart files under an earlier "
        "release, put `migrate --finish` before `run` or `agent`"
    )


if __name__ == "__main__":
    main()
