"""Converts the restart files of a job with the client or markers, for `restart_rank`."""

import os
import re
import stat
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from tideover.archive.initial_commit import upload_bytes
from tideover.archive.migration.converter import Converter
from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.migration.output_files import create_link
from tideover.archive.migration.restart_rank import CLIENT_NAME, LAUNCH_NAME, RestartLaunch
from tideover.archive.released.jobs import uses_markers
from tideover.archive.released.piece import PieceReader
from tideover.archive.released.restart_files import (
    InputState,
    RestartIndex,
    iterate_contents,
    read_restart_index,
)
from tideover.filesystem.initial_tables import InitialFile
from tideover.filesystem.settings import IMPORT_DIRECTORY, RANKS_DIRECTORY
from tideover.store.checkpoints import Pace

# The releases set these for the model's own MPICH. Our library has the order of these algorithms.
_COLLECTIVE_VARIABLES = {
    "MPIR_CVAR_DEVICE_COLLECTIVES": "none",
    "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM": "sched_recursive_doubling",
    "MPIR_CVAR_REDUCE_INTRA_ALGORITHM": "binomial",
    "MPIR_CVAR_IREDUCE_INTRA_ALGORITHM": "sched_binomial",
    "MPIR_CVAR_SCAN_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_ISCAN_INTRA_ALGORITHM": "sched_recursive_doubling",
}
_PRINT_VERSION = """
import ctypes, sys
text = ctypes.create_string_buffer(1 << 16)
ctypes.CDLL(sys.argv[1]).MPI_Get_library_version(text, ctypes.byref(ctypes.c_int()))
sys.stdout.buffer.write(text.value)
"""


class RestartFileConverter(Converter):
    """Each rank has a working directory of its own, unless the job had `--shared-directory`."""

    def get_output_root(self, rank: int) -> str:
        return f"{RANKS_DIRECTORY}/{0 if self.checkpoint.job.shared_directory else rank}"

    def check_job(self, pace: Pace = lambda byte_count: None) -> None:
        if not self.settings.is_import:
            self._check_reductions()
        super().check_job(pace)

    def _check_reductions(self) -> None:
        identity, library = self.checkpoint.job.identity, self.settings.find_mpi_library()
        if self.settings.migration is None:
            raise ConversionError("has saved restart files, with the client or markers")
        if library is None:
            raise ConversionError("runs a script, or a model without a shared MPI library")
        command = [sys.executable, "-I", "-c", _PRINT_VERSION, str(library)]
        version = subprocess.run(command, capture_output=True, check=False).stdout
        if not re.match(rb"MPICH Version:\s*[4-9]\.", version):
            raise ConversionError(
                "has the order of reductions of another library than MPICH 4 or 5"
            )
        for name, value in _COLLECTIVE_VARIABLES.items():
            if identity.get(name) != value:
                raise ConversionError(f"has the order of reductions of {name}={identity.get(name)}")

    def check_piece(self, piece: PieceReader) -> None:
        if self.settings.is_import:
            return
        index = read_restart_index(piece.state)
        if index.is_final:
            raise ConversionError("has saved its last step")
        if index.restart_check == "early" and not index.is_beginning:
            raise ConversionError("has not yet checked that the model's restart is exact")
        texts = (index.variables or {}).items()
        digests = {name: bytes.fromhex(text) for name, text in texts if text}
        self.input_check.check_variables(digests)
        self._list_inputs(piece, index)

    def iterate_rank_files(self, piece: PieceReader, pace: Pace) -> Iterator[InitialFile]:
        rank, index = piece.header.label.rank, read_restart_index(piece.state)
        run_root = self.get_output_root(rank)
        client_root = f"{IMPORT_DIRECTORY}/{CLIENT_NAME.format(rank=rank)}"
        roots = {"run": run_root, "restart": client_root}
        for root in roots.values():
            yield InitialFile(os.fsencode(root), stat.S_IFDIR | 0o755, 0)
        for file, data in iterate_contents(piece.state):
            root, mtime_ns = roots[file.location], file.modified_ns or 0
            if file.link_target is not None:
                yield create_link(root, file.path, file.link_target, file.is_rooted, mtime_ns)
            else:
                first_path = file.first_path and os.fsencode(f"{root}/{file.first_path}")
                ranges = upload_bytes(self.store, data, pace)
                path = os.fsencode(f"{root}/{file.path}")
                yield InitialFile(path, file.mode, mtime_ns, ranges, b"", first_path or None)
        yield from self._list_inputs(piece, index)
        is_shared = bool(self.checkpoint.job.shared_directory)
        launch = RestartLaunch(
            directory=run_root,
            owns_directory=not (is_shared and rank),
            waiting_rank_count=self.checkpoint.rank_count if is_shared else 0,
            step=None if index.is_beginning else piece.header.step,
            has_client=not uses_markers(self.checkpoint.job.identity),
            hook=self.settings.migration.restart_hook if self.settings.migration else (),
            restart_paths=[file.path for file in index.files if file.location == "run"],
            tails=[tail for tail in index.tails if tail.write_pattern in ("open", "appended")],
        )
        yield self.upload_file(LAUNCH_NAME.format(rank=rank), msgspec.msgpack.encode(launch))

    def _list_inputs(self, piece: PieceReader, index: RestartIndex) -> list[InitialFile]:
        """Return the `--input` files that the model has neither changed nor removed."""
        rank, job = piece.header.label.rank, self.checkpoint.job
        if job.shared_directory and rank:
            return []
        states, root = (
            dict.fromkeys(self.settings.input_names, InputState()),
            self.get_output_root(rank),
        )
        if index.inputs is not None and not self.settings.is_import:
            states = index.inputs
        saved_paths = {file.path for file in self.iterate_output(piece)}
        saved_paths.update(os.fsencode(f"{root}/{file.path}") for file in index.files)
        files = []
        for name, state in states.items():
            if (path := os.fsencode(f"{root}/{name}")) in saved_paths:
                continue
            if state.link_target:
                link = create_link(root, name, state.link_target, False, state.modified_ns or 0)
                files.append(msgspec.structs.replace(link, is_changed=False))
            elif state.first_path:
                raise ConversionError(f"has the hard link {name!r} among its inputs")
            elif (original := self._locate_input(name)) and (status := original.stat()):
                file = InitialFile(path, status.st_mode, state.modified_ns or status.st_mtime_ns)
                if original.is_file():
                    host_path = os.fsencode(original.resolve())
                    file = msgspec.structs.replace(
                        file, input_path=host_path, input_size=status.st_size, is_changed=False
                    )
                files.append(file)
        return files

    def _locate_input(self, name: str) -> Path | None:
        paths = map(Path, self.settings.input_paths)
        candidates = (
            path / name if path.is_dir() else path
            for path in paths
            if path.is_dir() or path.name == name
        )
        return next((path for path in candidates if path.exists()), None)
