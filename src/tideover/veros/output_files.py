"""Replaces Veros's parallel HDF5, which needs a native MPI library.

Every rank runs Veros's own output code. Where that code assigns the rank's tile to a dataset, rank
0 gathers the tiles and writes the whole field. The files are therefore complete after every step.
"""

import contextlib
import datetime
import io
import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import h5netcdf
import h5py
import numpy as np
from veros.diagnostics.base import VerosDiagnostic
from veros.io_tools import hdf5, netcdf

from tideover.errors import ProgramError

# The `date_created` attribute. The current time would make the files of two runs differ.
CREATION_DATE = datetime.datetime(1970, 1, 1)


class OutputFiles:
    """One rank's part in Veros's NetCDF and restart files.

    A diagnostic creates its file, collectively, if that does not exist. So every rank but 0 keeps
    an empty marker for each NetCDF file, which rolls back together with that file.
    """

    def __init__(self, comm: Any, output_directory: Path) -> None:
        self._comm = comm
        self._is_writer = comm.rank == 0
        self._directory = Path(os.path.normpath(output_directory))
        if not self._is_writer:
            self._directory /= f".veros-markers-{comm.rank}"
        self._get_file_name = VerosDiagnostic.get_output_file_name
        self._write_variable = netcdf.write_variable

    def install(self) -> None:
        """Replace Veros's functions in this process. This is a collective call."""
        self._create_markers()
        VerosDiagnostic.get_output_file_name = lambda diagnostic, state: str(
            self._resolve_path(_check_relative(self._get_file_name(diagnostic, state)))
        )
        hdf5.threaded_io = self._open_restart_file
        netcdf.threaded_io = self._open_netcdf_file
        netcdf.write_variable = self._gather_variable
        netcdf.datetime = SimpleNamespace(datetime=SimpleNamespace(today=lambda: CREATION_DATE))
        if not self._is_writer:
            netcdf.initialize_variable = netcdf.advance_time = lambda *_, **__: None

    def remove_markers(self) -> None:
        if not self._is_writer and self._directory.exists():
            shutil.rmtree(self._directory)

    def _create_markers(self) -> None:
        """Under `mpiexec`, all ranks must see an earlier run's files, which Veros refuses."""
        self.remove_markers()
        paths = self._directory.glob("*.nc") if self._is_writer else ()
        for name in self._comm.bcast([path.name for path in paths]):
            if not self._is_writer:
                self._prepare_path(name).touch()

    def _resolve_path(self, name: str) -> Path:
        path = Path(os.path.normpath(self._directory / name))
        if not path.is_relative_to(self._directory):
            raise ProgramError(
                f"Veros's output file {name!r} is outside job.output_directory; use a relative "
                "identifier, output_path and restart_output_filename, without '..'"
            )
        return path

    def _prepare_path(self, name: str) -> Path:
        path = self._resolve_path(name)
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    @contextlib.contextmanager
    def _open_netcdf_file(self, filepath: str, mode: str) -> Iterator[Any]:
        if mode == "r" or self._is_writer:
            path = filepath if mode == "r" else self._prepare_path(filepath)
            with h5netcdf.File(path, mode, decode_vlen_strings=True) as file:
                yield file
            return
        if mode == "w":
            self._prepare_path(filepath).touch()
        # Veros checks the type of the file, and defines its dimensions and "Time" on every rank.
        with h5netcdf.File(io.BytesIO(), "w") as file:
            yield file
            if names := sorted(file.variables.keys() - {"Time"}):
                raise ProgramError(
                    f"a diagnostic created {names} in {Path(filepath).name} directly, which would "
                    "lose this rank's data; use veros.io_tools.netcdf.initialize_variable and "
                    "write_variable"
                )

    def _gather_variable(
        self, state: Any, key: str, var: Any, var_data: Any, ncfile: Any, time_step: int = -1
    ) -> None:
        variable = ncfile.variables[key] if self._is_writer else None
        # Waiting for this also bounds the tiles in transit to those of one variable.
        dimensions = self._comm.bcast(None if variable is None else variable.dimensions)
        proxy = SimpleNamespace(variables={key: _GatheredDataset(self._comm, variable, dimensions)})
        self._write_variable(state, key, var, var_data, proxy, time_step)

    @contextlib.contextmanager
    def _open_restart_file(self, filepath: str, mode: str) -> Iterator[Any]:
        if mode == "r":
            with h5py.File(filepath, mode) as file:
                yield file
            return
        _check_relative(filepath)
        if self._is_writer:
            with h5py.File(self._prepare_path(filepath), mode) as file:
                yield _GatheredGroup(self._comm, file)
        else:
            yield _GatheredGroup(self._comm, None)


def omit_run_length() -> None:
    """With `runlen` in their attributes, an extended run's files would not be a longer one's."""
    netcdf.json = SimpleNamespace(
        dumps=lambda values: json.dumps({key: values[key] for key in values if key != "runlen"})
    )


def _check_relative(name: str) -> str:
    """Every rank but 0 has a directory of its own for these names."""
    if os.path.isabs(name):
        raise ProgramError(
            f"Veros's output file {name!r} has an absolute path; use a relative identifier, "
            "output_path and restart_output_filename, which count from job.output_directory"
        )
    return name


class _GatheredGroup:
    """The part of `h5py.Group` that `veros.restart` writes to. Only rank 0 has a `group`."""

    def __init__(self, comm: Any, group: Any) -> None:
        self.attrs = {} if group is None else group.attrs
        self._comm = comm
        self._group = group

    def require_group(self, name: str) -> "_GatheredGroup":
        group = None if self._group is None else self._group.require_group(name)
        return _GatheredGroup(self._comm, group)

    def require_dataset(self, *arguments: Any, **options: Any) -> None:
        if self._group is not None:
            self._group.require_dataset(*arguments, **options)

    def __getitem__(self, name: str) -> "_GatheredDataset":
        return _GatheredDataset(self._comm, None if self._group is None else self._group[name])


class _GatheredDataset:
    """Assignment is collective, and covers one record or the whole `dataset` of rank 0."""

    def __init__(self, comm: Any, dataset: Any, dimensions: tuple[str, ...] = ()) -> None:
        self.dimensions = dimensions
        self._comm = comm
        self._dataset = dataset

    def __setitem__(self, index: Any, tile: Any) -> None:
        record_index = index[:1] if "Time" in self.dimensions else ()
        tile_index = index[1:] if record_index else index
        tiles = self._comm.gather((tile_index, tile))
        if self._dataset is None:
            return
        field = np.zeros(_compute_field_shape(*tiles[-1]), np.asarray(tile).dtype)
        # Ranks have equal tiles along an axis that the field lacks. The lowest rank's is kept.
        for tile_index, tile in reversed(tiles):
            field[tile_index] = tile
        self._dataset[record_index or ...] = field


def _compute_field_shape(last_index: Any, last_tile: Any) -> list[int]:
    """Use the last rank's tile, since h5netcdf's `shape` visits every variable of the file."""
    shape = list(np.shape(last_tile))
    for axis, bounds in enumerate(() if last_index is ... else last_index):
        shape[axis] = bounds.stop or shape[axis]
    return shape
