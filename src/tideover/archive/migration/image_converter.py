"""Converts a checkpoint of released process images into the files that `forwarding` restores."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from tideover.archive.migration.converter import Converter, RankResult
from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.released.piece import PieceReader
from tideover.filesystem.initial_tables import InitialFile
from tideover.forwarding.format import ImageRefusedError, read_index
from tideover.forwarding.former_paths import redirect_former_paths
from tideover.forwarding.upgrade import Preparation, prepare_ranks
from tideover.store.checkpoints import Pace


class ImageConverter(Converter):
    """The model goes on in the output directory, which also has its inputs."""

    def check_ranks(self, results: Sequence[RankResult]) -> None:
        super().check_ranks(results)
        self._prepare_ranks(results)

    def iterate_rank_files(self, piece: PieceReader, pace: Pace) -> Iterator[InitialFile]:
        job, node_directory = self.checkpoint.job, Path(self.settings.files.work_directory)
        parents = filter(None, (str(node_directory.parent), job.shared_directory))
        redirect_former_paths(piece.state, job.job_id, parents)
        yield self.upload_file(f"{piece.header.label.rank}/image", piece.state, pace)

    def combine_ranks(self, results: Sequence[RankResult]) -> list[InitialFile]:
        preparation = self._prepare_ranks(results)
        files = {file.path: file for file in (*preparation.inputs, *super().combine_ranks(results))}
        variables = enumerate(preparation.variables)
        return [
            *files.values(),
            *(self.upload_file(f"{rank}/variables", data) for rank, data in variables),
        ]

    def _prepare_ranks(self, results: Sequence[RankResult]) -> Preparation:
        settings = self.settings
        try:
            return prepare_ranks(
                [read_index(memoryview(result.state_index)) for result in results],
                settings.input_paths,
                settings.token,
                settings.passed_variables,
                bool(self.checkpoint.job.shared_directory),
            )
        except ImageRefusedError as error:
            raise ConversionError(f"has images that cannot go on: {error}") from error
