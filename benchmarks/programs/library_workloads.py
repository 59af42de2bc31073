"""Workloads of `benchmarks.whole_jobs`. Each checks what it reads. Rank 0 prints its seconds."""

import importlib
import sys
import time

import numpy as np
from mpi4py import MPI

COMM = MPI.COMM_WORLD


def select_tile(*sizes):
    counts = MPI.Compute_dims(COMM.size, 2)
    axes = zip(sizes, divmod(COMM.rank, counts[1]), counts, strict=True)
    return [slice(size * i // count, size * (i + 1) // count) for size, i, count in axes]


def transfer_netcdf_tiles(is_collective, level_count):
    """Two files with one record of three 3D and five 2D variables."""
    import netCDF4

    sizes = {"t": None if is_collective else 1, "z": level_count, "y": 300, "x": 400}
    tile = select_tile(sizes["y"], sizes["x"])
    field = np.random.default_rng(COMM.rank).random((level_count, 300, 400), "f4")[:, *tile]
    fields = {f"v{index}": (field if index < 3 else field[0]) + index for index in range(8)}
    for mode, file_index in ("w", 0), ("w", 1), ("r", 0), ("r", 1):
        with netCDF4.Dataset(f"{file_index}.nc", mode, parallel=True, comm=COMM) as dataset:
            if mode == "w":
                for name, size in sizes.items():
                    dataset.createDimension(name, size)
                for name, values in fields.items():
                    dataset.createVariable(name, "f4", tuple("tzyx" if values.ndim > 2 else "tyx"))
            dataset.set_auto_mask(False)
            for name, values in fields.items():
                dataset[name].set_collective(is_collective)
                if mode == "w":
                    dataset[name][0, ..., *tile] = values + 10 * file_index
                else:
                    assert np.array_equal(dataset[name][0, ..., *tile], values + 10 * file_index)


def transfer_hdf5_tiles():
    """40 files with five datasets of 512 KiB."""
    import h5py

    shape = (256, 256)
    tile = tuple(select_tile(*shape))
    field = np.random.default_rng(COMM.rank).random(shape)[tile]
    for mode in "wr":
        for step in range(40):
            with h5py.File(f"{step}.h5", mode, driver="mpio", comm=COMM) as file:
                for index in range(5):
                    if mode == "w":
                        file.create_dataset(f"v{index}", shape, "f8", track_times=False)
                    dataset, values = file[f"v{index}"], field + step + index / 8
                    with dataset.collective:
                        if mode == "w":
                            dataset[tile] = values
                        else:
                            assert np.array_equal(dataset[tile], values)


WORKLOADS = {
    "netcdf-collective": lambda: transfer_netcdf_tiles(True, 10),
    "netcdf-independent": lambda: transfer_netcdf_tiles(False, 3),
    "h5py": transfer_hdf5_tiles,
}

if __name__ == "__main__":
    importlib.import_module("h5py" if sys.argv[1] == "h5py" else "netCDF4")
    COMM.Barrier()
    start_time = time.monotonic()
    WORKLOADS[sys.argv[1]]()
    COMM.Barrier()
    if not COMM.rank:
        print(f"Loop time of {time.monotonic() - start_time:.2f}")
