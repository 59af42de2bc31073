"""Converts a checkpoint of released process images into the files that `forwarding` restores."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from tideover.archive.migration.converter import Converter, RankResult
from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.released.piece import PieceReader
from tideover.filesystem.initial_tables import InitialFile
from tideover.forwarding.format import ImageIndex, ImageRefusedError, read_index
from tideover.forwarding.former_paths import redirect_former_paths
from tideover.forwarding.upgrade import check_ranks, iterate_inputs
from tideover.forwarding.variables import VariableSource
from tideover.store.checkpoints import Pace


class ImageConverter(Converter):
    """The model goes on in the output directory, which also has its inputs."""

    def check_ranks(self, results: Sequence[RankResult]) -> None:
        super().check_ranks(results)
        variables = None if self.settings.is_state_only else self._get_variable_source()
        try:
            check_ranks(_read_indexes(results), self._is_shared(), variables)
        except ImageRefusedError as error:
            raise ConversionError(f"has images that cannot go on: {error}") from error

    def iterate_rank_files(self, piece: PieceReader, pace: Pace) -> Iterator[InitialFile]:
        job, rank = self.checkpoint.job, piece.header.label.rank
        work_directory = str(Path(self.settings.files.work_directory).parent)
        parents = filter(None, (work_directory, job.shared_directory))
        redirect_former_paths(piece.state, job.job_id, parents)
        yield self.upload_file(f"{rank}/image", piece.state, pace)
        values = self._get_variable_source().encode_values(piece.state)
        yield self.upload_file(f"{rank}/variables", values, pace)

    def combine_ranks(self, results: Sequence[RankResult]) -> list[InitialFile]:
        paths = list(map(Path, self.settings.input_paths))
        inputs = iterate_inputs(_read_indexes(results), self._is_shared(), paths)
        files = {file.path: file for file in (*inputs, *super().combine_ranks(results))}
        return list(files.values())

    def _is_shared(self) -> bool:
        return bool(self.checkpoint.job.shared_directory)

    def _get_variable_source(self) -> VariableSource:
        settings = self.settings
        return VariableSource(settings.token, settings.environment, settings.passed_variables)


def _read_indexes(results: Sequence[RankResult]) -> list[ImageIndex]:
    return [read_index(memoryview(result.state_index)) for result in results]
