"""`--restart-from` of a checkpoint in format 1 or 2. It has the methods of `CheckpointImport`."""

import contextlib
from collections.abc import Iterator

from tideover.archive.migration.converter import ConversionSettings, Converter
from tideover.archive.migration.kinds import get_converter_class
from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.reader import CheckpointReader
from tideover.archive.released.checkpoint import ReleasedCheckpoint
from tideover.archive.released.jobs import get_released_identity, get_released_kind
from tideover.errors import ConfigurationError
from tideover.filesystem.initial_tables import InitialFile
from tideover.store.base import Store
from tideover.store.checkpoints import Pace

_RESULTS = {
    "python": "after set-up and step 0, state, the step, the global generators, the output files "
    "and their offsets carry over",
    "images": "its output files carry over, and the program starts anew",
    "restart_files": "each rank starts in a directory with its output files, its restart files "
    "and the files of --input",
}


class _OutputConverter(Converter):
    """No other program can continue a process image, so only the files go to the run directory."""

    def get_output_root(self, rank: int) -> str:
        return self.settings.files.shared_directories[0]


class ReleasedImport:
    """Any method raises `ConfigurationError` if the import is refused."""

    def __init__(self, source: CheckpointReader, settings: ConversionSettings) -> None:
        job = source.job.description
        self._checkpoint = ReleasedCheckpoint(source.job.store, job, source.commit)
        self._settings, self.kind = settings, get_released_kind(get_released_identity(job))

    def check_source(self, group_count: int) -> None:
        """Raise the refusals of all groups."""
        with self._convert(self._checkpoint.store) as converter:
            converter.check_job()

    def copy_checkpoint(self, store: Store, consume: Pace) -> list[InitialFile]:
        """Make all bytes durable in `store`. `consume` is called often, and may raise."""
        with self._convert(store) as converter:
            ranks = range(self._checkpoint.rank_count)
            return converter.combine_ranks(
                [converter.convert_rank(rank, consume) for rank in ranks]
            )

    def describe_result(self) -> str:
        """Say what carries over."""
        return _RESULTS[self.kind]

    @contextlib.contextmanager
    def _convert(self, store: Store) -> Iterator[Converter]:
        kind = _OutputConverter if self.kind == "images" else get_converter_class(self.kind)
        try:
            yield kind(self._checkpoint, store, self._settings)
        except ConversionError as error:
            advice = ". Pass --state-only to omit that, or put `migrate` before `run` or `agent`"
            raise ConfigurationError(
                f"that job {error}{advice * (self.kind == 'python')}"
            ) from error
