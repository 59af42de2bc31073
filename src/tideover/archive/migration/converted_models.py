"""`--restart-from` of a compiled model that has continued a released checkpoint.

Such a model runs in its release's working directories. A new job runs in the launch directory.
"""

import functools
import os
from collections.abc import Callable

from tideover.archive.importer import CheckpointImport
from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.migration.output_files import merge_files
from tideover.archive.reader import CheckpointReader
from tideover.archive.released.jobs import uses_markers
from tideover.archive.run_directory import RunDirectory
from tideover.errors import ConfigurationError
from tideover.filesystem.initial_tables import InitialFile
from tideover.filesystem.settings import OUTPUT_DIRECTORY, RANKS_DIRECTORY, FileServerSettings
from tideover.protocol.records import JobDescription
from tideover.store.base import Store


def list_working_directories(job: JobDescription) -> list[str]:
    """Return the possible ones of the ranks, or none if they start in the launch directory."""
    if job.upgrade and job.upgrade.source and job.upgrade.kind == "images":
        return [OUTPUT_DIRECTORY]
    kind = job.origin.released_kind if job.origin else None
    if job.upgrade:
        kind = job.upgrade.kind if job.upgrade.source else None
    rank_count = job.rank_count if kind == "restart_files" else 0
    return [f"{RANKS_DIRECTORY}/{rank}" for rank in range(rank_count)]


class ConvertedModelImport(CheckpointImport):
    """Merges the source's working directories into the new job's launch directory."""

    def __init__(
        self, source: CheckpointReader, settings: FileServerSettings, *, is_state_only: bool
    ) -> None:
        super().__init__(source, settings, is_state_only=is_state_only)
        job = source.job.description
        self._directories = list_working_directories(job)
        pairs = dict(self._roots) | dict.fromkeys(self._directories, settings.shared_directories[0])
        self._roots = sorted(pairs.items(), key=lambda pair: -len(pair[0]))
        has_markers = job.upgrade is not None and uses_markers(job.upgrade.identity)
        if OUTPUT_DIRECTORY not in self._directories and not has_markers:
            self._refuse(
                "that job has continued from restart files, and this version asks a model with "
                "the client for no further ones. Name the step of its released checkpoint"
            )

    @functools.cached_property
    def _tree(self) -> RunDirectory:
        tree = self._files.read_run_directory([os.fsencode(old) for old, _ in self._roots])
        for path in self._directories:  # The launch directory keeps its attributes.
            tree.files.pop(os.fsencode(path), None)
        return tree

    def _copy_files(
        self, store: Store, consume: Callable[[int], None], map_path: Callable[[bytes], bytes]
    ) -> list[InitialFile]:
        try:
            return merge_files(super()._copy_files(store, consume, map_path))
        except ConversionError as error:
            raise ConfigurationError(
                f"that job {error}. Start from a copy of its output directory"
            ) from error
