"""Converts the checkpoint of a Python job into an import that `python_rank` loads."""

import functools
import os
from collections.abc import Iterator, Sequence

import msgspec

from tideover.archive.migration import pinned_loader
from tideover.archive.migration.converter import Converter, RankResult
from tideover.archive.migration.identity import is_state_only_example
from tideover.archive.migration.obstacles import (
    ConversionError,
    list_runtime_obstacles,
    list_variable_obstacles,
)
from tideover.archive.migration.pinned import locate_package
from tideover.archive.migration.python_rank import RELEASED_NAME, UNTESTED_NAME, ReleasedRank
from tideover.archive.migration.rehearsals import has_rehearsed_all_ranks
from tideover.archive.released.manifest import OutputSection
from tideover.archive.released.piece import PieceReader
from tideover.filesystem.initial_tables import InitialFile
from tideover.filesystem.settings import IMPORT_DIRECTORY
from tideover.job import records
from tideover.store.base import Bytes
from tideover.store.checkpoints import Pace

_ROOT_NAME = "output"


class PythonConverter(Converter):
    """Set-up and step 0 start with an empty output directory, as they did under the release."""

    def get_output_root(self, rank: int) -> str:
        return f"{IMPORT_DIRECTORY}/{_ROOT_NAME}"

    def check_piece(self, piece: PieceReader) -> None:
        obstacles = [] if self._omits_variables else list(list_runtime_obstacles(piece))
        if not obstacles and self._needs_pinned_loader(piece) and not self._sources:
            obstacles = list(list_variable_obstacles(piece))
        if obstacles:
            raise ConversionError(
                f"has more than `state` in its checkpoint: {', '.join(obstacles[:4])}"
            )

    def checks_variables(self, piece: PieceReader) -> bool:
        return not (piece.variables or self.settings.is_state_only or self._omits_variables)

    @property
    def _omits_variables(self) -> bool:
        is_example = is_state_only_example(self.checkpoint.job.identity)
        return is_example or (self.settings.is_import and self.settings.is_state_only)

    def _needs_pinned_loader(self, piece: PieceReader) -> bool:
        return not self._omits_variables and any(list_variable_obstacles(piece))

    @property
    def _is_untested(self) -> bool:
        """Whether the release's own resume would first have tested the pieces.

        `bf84b0a`, whose pieces have no variables, had no such test.
        """
        if self.settings.is_import or self._omits_variables:
            return False
        has_variables = bool(self.checkpoint.read_without_state(0).variables)
        return has_variables and not has_rehearsed_all_ranks(self.store, self.checkpoint.job)

    @functools.cached_property
    def _sources(self) -> bytes:
        """Those of the pinned commit, under `tideover migrate`."""
        migration = self.settings.migration
        directory = migration and locate_package(migration.release)
        return pinned_loader.encode_sources(directory) if directory else b""

    def iterate_rank_files(self, piece: PieceReader, pace: Pace) -> Iterator[InitialFile]:
        header, job = piece.header, self.checkpoint.job
        open_files = [
            records.OpenFile(
                os.fsencode(f"{self.settings.files.output_directory}/{path}"), True, at
            )
            for path, at in OutputSection(piece.output).manifest.offsets.items()
        ]
        record = records.RankRecord(identities=header.identities, open_files=open_files)
        released = ReleasedRank(
            job_id=self.settings.files.job_id,
            seed=job.seed,
            needs_pinned_loader=self._needs_pinned_loader(piece),
            is_import=self.settings.is_import,
            signatures=header.signatures if self.settings.is_import else b"",
            kept_keys=("scratch",) * is_state_only_example(job.identity),
            generators=header.global_generators,
            until_result=None if self.settings.is_import else self.checkpoint.commit.is_final,
            propagates_nan=job.initial_format_version > 1,
            checks_variables=self.checks_variables(piece),
        )
        files: dict[str, Bytes] = {
            records.STATE_NAME: piece.state,
            records.RECORD_NAME: msgspec.msgpack.encode(record),
            RELEASED_NAME: msgspec.msgpack.encode(released),
        }
        if released.needs_pinned_loader:
            files[pinned_loader.SOURCES_NAME] = self._sources
            files[pinned_loader.VARIABLES_NAME] = piece.variables
            files[pinned_loader.HEADER_NAME] = msgspec.msgpack.encode(header)
        for name, data in files.items():
            yield self.upload_file(name.format(rank=header.label.rank), data, pace)

    def combine_ranks(self, results: Sequence[RankResult]) -> list[InitialFile]:
        roots = {_ROOT_NAME: self.settings.files.output_directory}
        description = records.ImportDescription(self.checkpoint.commit.step, roots)
        if not self.settings.is_import:  # The same program has removed what the piece lacks.
            description.former_paths = list(map(os.fsencode, roots.values()))
        files = [self.upload_file(records.DESCRIPTION_NAME, msgspec.msgpack.encode(description))]
        if self._is_untested:
            files.append(self.upload_file(UNTESTED_NAME, b""))
        return [*super().combine_ranks(results), *files]
