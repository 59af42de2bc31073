"""Turns the pieces of a released checkpoint into the files of an initial commit."""

import os
import stat
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from tideover.archive.initial_commit import upload_bytes
from tideover.archive.migration.input_checks import InputCheck
from tideover.archive.migration.options import MigrationOptions
from tideover.archive.migration.output_files import iterate_files, merge_files, store_chunks
from tideover.archive.released.checkpoint import ReleasedCheckpoint, get_state_index
from tideover.archive.released.manifest import OutputSection
from tideover.archive.released.piece import PieceReader
from tideover.filesystem.initial_tables import InitialFile
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.settings import IMPORT_DIRECTORY, FileServerSettings
from tideover.protocol.records import EXECUTABLE_KEY
from tideover.store.base import Bytes, Store
from tideover.store.checkpoints import Pace


@dataclass(frozen=True, kw_only=True)
class ConversionSettings:
    """What the resuming command says.

    Attributes:
        environment: That of the ranks, with its credentials.
        find_mpi_library: Returns the `libmpi.so.12` that the executable links, if any.
        is_excluded: As in `InputCheck`.
        is_import: For `--restart-from`, whose program and inputs may be new.
        is_state_only: The user accepts the loss of the variables outside `state`, or of those of
            an image's environment that it cannot decrypt.
    """

    files: FileServerSettings
    environment: Mapping[str, str]
    input_paths: Sequence[str] = ()
    input_names: Sequence[str] = ()
    find_mpi_library: Callable[[], Path | None] = lambda: None
    is_excluded: Callable[[str], bool] = lambda path: False
    token: str = ""
    passed_variables: Sequence[str] = ()
    is_import: bool = False
    is_state_only: bool = False
    migration: MigrationOptions | None = None


class RankResult(msgspec.Struct, frozen=True):
    """`state_index` is the result of `get_state_index`, for a compiled model."""

    files: list[InitialFile]
    partial_line: bytes
    state_index: bytes


class Converter:
    """Subclasses add what one kind of job needs. A method may raise `ConversionError`."""

    def __init__(
        self, checkpoint: ReleasedCheckpoint, store: Store, settings: ConversionSettings
    ) -> None:
        self.checkpoint, self.store, self.settings = checkpoint, store, settings
        self.input_check = InputCheck(
            checkpoint.job.seed,
            settings.files.shared_directories[0],
            settings.environment,
            settings.is_excluded,
        )

    def check_job(self, pace: Pace = lambda byte_count: None) -> None:
        """Refuse what `convert_rank` or `combine_ranks` would, with no write and no large read."""

        def check_rank(rank: int) -> RankResult:
            pace(0)
            piece = self.checkpoint.read_without_state(rank)
            self.check_piece(piece)
            if not self.settings.is_import:
                self.input_check.check_piece(piece)
                self.input_check.check_tested_paths(piece)
            return self._create_result(piece, [])

        self.check_ranks(map_in_threads(check_rank, range(self.checkpoint.rank_count)))

    def convert_rank(self, rank: int, pace: Pace) -> RankResult:
        """Make the chunks of the rank's files durable. `pace` is called before each transfer."""
        piece = self.checkpoint.read_piece(rank, pace)
        self.check_piece(piece)
        store_chunks(self.checkpoint.store, self.store, OutputSection(piece.output), pace)
        return self._create_result(piece, list(self.iterate_rank_files(piece, pace)))

    def combine_ranks(self, results: Sequence[RankResult]) -> list[InitialFile]:
        """Return all files, given each rank's result."""
        return merge_files(file for result in results for file in result.files)

    def get_output_root(self, rank: int) -> str:
        """Return the directory that gets the output files of `rank`."""
        return self.settings.files.output_directory

    def iterate_output(self, piece: PieceReader) -> Iterator[InitialFile]:
        """Yield the output files of `piece`."""
        root = self.get_output_root(piece.header.label.rank)
        return iterate_files(OutputSection(piece.output).manifest, root)

    def check_piece(self, piece: PieceReader) -> None:
        """Of `piece.state`, only the index may be defined."""

    def checks_variables(self, piece: PieceReader) -> bool:
        """Return whether the ranks must stop at a change of a variable, as in `Upgrade`."""
        return False

    def check_ranks(self, results: Sequence[RankResult]) -> None:
        """`results` have only the output files."""
        merge_files(file for result in results for file in result.files)

    def iterate_rank_files(self, piece: PieceReader, pace: Pace) -> Iterator[InitialFile]:
        """Yield the files that the rank needs besides its output."""
        yield from ()

    def upload_file(self, name: str, data: Bytes, pace: Pace = lambda _: None) -> InitialFile:
        """Return the file `name` of the import's directory, whose chunks are then durable."""
        path = os.fsencode(f"{IMPORT_DIRECTORY}/{name}")
        return InitialFile(path, stat.S_IFREG | 0o600, 0, upload_bytes(self.store, data, pace))

    def _create_result(self, piece: PieceReader, files: list[InitialFile]) -> RankResult:
        files += self.iterate_output(piece)
        is_compiled = EXECUTABLE_KEY in self.checkpoint.job.identity
        index = bytes(get_state_index(piece)) if is_compiled else b""
        return RankResult(files, piece.header.partial_line, index)
