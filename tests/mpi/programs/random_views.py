"""Makes random transfers through random views, and compares them with a model of the file.

Arguments: SEED, and ROUND_COUNT or a word, which runs until the release of the gates. With a third
one, a short read has the result of an earlier release's image.
Every rank draws all ranks' transfers, and prints the model's digest.
"""

import hashlib
import itertools
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

world, MIB = MPI.COMM_WORLD, 1 << 20
generator = np.random.default_rng(int(sys.argv[1]))
model, file_size = np.zeros(90 * MIB, np.uint8), 0


def draw_tiles():
    """Return each rank's byte offsets, and this rank's filetype."""
    item_size = int(generator.choice([1, 4, 8, 100]))
    shape = [int(generator.integers(1, 6)), int(generator.integers(2, 60))]
    shape.append(int(generator.integers(world.size + 2, 300)))
    grid = np.arange(np.prod(shape) * item_size).reshape(*shape, item_size)
    borders = np.sort(generator.choice(shape[2] + 1, world.size + 1, replace=False)).tolist()
    tiles = [grid[:, 1:, borders[rank] : borders[rank + 1]].ravel() for rank in range(world.size)]
    sizes = [shape[0], shape[1] - 1, borders[world.rank + 1] - borders[world.rank]]
    item = MPI.BYTE.Create_contiguous(item_size)
    return tiles, item.Create_subarray(shape, sizes, [0, 1, borders[world.rank]])


def draw_ranges():
    """Like `draw_tiles`, for ranges of any size, in a span of up to several stripes."""
    span, range_count = int(generator.choice([MIB // 8, 3 * MIB, 50 * MIB])), 6000
    starts = np.unique(generator.integers(0, span, int(generator.choice([20, range_count]))))
    sizes = np.minimum(np.diff(starts), generator.choice([3, 200, 300_000 // len(starts) * 20]))
    owners = generator.integers(0, world.size + 1, len(sizes))
    owners[: world.size] = range(world.size)
    offsets = []
    for rank in range(world.size):
        own_starts, own_sizes = starts[:-1][owners == rank], sizes[owners == rank]
        shifts = own_starts - (np.cumsum(own_sizes) - own_sizes)
        offsets.append(np.repeat(shifts, own_sizes) + np.arange(own_sizes.sum()))
        if rank == world.rank:
            filetype = MPI.BYTE.Create_hindexed(own_sizes.tolist(), own_starts.tolist())
    return offsets, filetype


def draw_components():
    """Like `draw_tiles`, for a filetype that is repeated. The ranks' ranges may be equal."""
    size, count = int(generator.choice([1, 4, 24])), int(generator.integers(1, 20_000))
    shift = size * int(generator.integers(2))
    extent = size * (world.size + 1)
    first = (extent * np.arange(count)[:, None] + np.arange(size)).ravel()
    filetype = MPI.BYTE.Create_hindexed([size], [shift * world.rank]).Create_resized(0, extent)
    return [first + shift * rank for rank in range(world.size)], filetype


def transfer_data(file, direction, position, data):
    """Call a random routine with a random buffer. Return the count, the name and `has_gaps`."""
    status, form, has_gaps = MPI.Status(), generator.integers(8), generator.integers(3) == 0
    memory = np.repeat(data, 2) if has_gaps else data
    datatype = MPI.BYTE.Create_resized(0, 2).Commit() if has_gaps else MPI.BYTE
    arguments = [[memory, len(data), datatype]]
    name = direction + ("_at" if form & 1 else "") + ("_all" if form & 2 else "")
    if form & 1:
        arguments.insert(0, position)
    else:
        file.Seek(position)
    if form & 4 and generator.integers(2):
        getattr(file, name := f"I{name}")(*arguments).Wait(status)
    else:
        getattr(file, name.capitalize())(*arguments, status)
    count = status.Get_count(MPI.BYTE)
    assert form & 1 or count < len(data) or file.Get_position() == position + count
    if has_gaps:
        assert np.array_equal(memory[1::2], data)
        data[:] = memory[::2]
        datatype.Free()
    return count, name, has_gaps


def predict_short_read(name, has_gaps, tile, extent, position, size):
    """Return whether MPICH reports the full count, and whether it copies bytes beyond the end.

    The read has `size` bytes from `position`. `tile` has the offsets of one filetype's bytes.
    """
    start, last = (
        tile[index % len(tile)] + index // len(tile) * extent
        for index in (position, position + size - 1)
    )
    spans = world.allgather((start, last if size else start - 1))
    pairs = itertools.pairwise(spans)
    is_interleaved = any(end > first and first <= final for (_, end), (first, final) in pairs)
    if len(sys.argv) > 3 or (is_interleaved and name in ("read_all", "read_at_all")):
        return False, False
    if has_gaps:
        return True, True
    if tile[0] == 0 and tile[-1] + 1 == len(tile) == extent:
        return name in ("Iread_all", "Iread_at_all"), False
    return True, position % len(tile) + size > len(tile) or last - start >= size


def run_round(file, is_write):
    global file_size
    all_offsets, filetype = (draw_tiles, draw_ranges, draw_components)[generator.integers(3)]()
    displacement = int(generator.choice([0, 15 * MIB, 31 * MIB]) + generator.integers(MIB))
    if generator.integers(3) == 0:  # The file ends within the ranges.
        file.Set_size(file_size := displacement + int(generator.choice(all_offsets[0])))
        model[file_size:] = 0
    file.Set_view(displacement, MPI.BYTE, filetype.Commit())
    tile, extent = all_offsets[world.rank][: filetype.size], filetype.extent
    filetype.Free()
    values = generator.integers(1, 256, 1009, np.uint8)
    for rank, offsets in enumerate(all_offsets):
        first, last = np.sort(generator.integers(0, len(offsets) + 1, 2)).tolist()
        first, last = [(first, last), (0, len(offsets)), (0, len(offsets)), (0, 0)][
            generator.integers(4)
        ]
        offsets = displacement + offsets[first:last]
        if is_write and len(offsets):
            model[offsets], file_size = values[offsets % 1009], max(file_size, offsets[-1] + 1)
        if rank == world.rank:
            position, own_offsets = first, offsets
    data = model[own_offsets] if is_write else np.full(len(own_offsets), 7, np.uint8)
    count, name, has_gaps = transfer_data(file, "write" if is_write else "read", position, data)
    stored_count = np.count_nonzero(own_offsets < file_size)
    assert np.array_equal(data[:stored_count], model[own_offsets[:stored_count]])
    is_full, has_zeros = predict_short_read(name, has_gaps, tile, extent, position, len(data))
    assert count == (len(data) if is_full else stored_count)
    assert (data[stored_count:] == (0 if has_zeros else 7)).all()
    world.Barrier()
    assert file.Get_size() == file_size
    assert file.Get_view()[0] == displacement


def run_row_round(file):
    """Each rank makes a call for each row of its tile, as HDF5 does. Then the tiles move on."""
    global file_size
    size, row_count = int(generator.choice([4, 100, 3000])), int(generator.integers(1, 400))
    start = int(generator.choice([0, 16 * MIB - 20_000]) + generator.integers(1000))
    stride = size * (world.size + int(generator.integers(2)))
    grid = model[start : start + row_count * stride].reshape(row_count, stride)
    file.Set_view(0, MPI.BYTE, MPI.BYTE)
    for shift, is_write in enumerate(generator.integers(2, size=6)):
        column, status = (world.rank + shift) % world.size * size, MPI.Status()
        if is_write:
            width = size * world.size
            grid[:, :width] = generator.integers(1, 256, (row_count, width), np.uint8)
            file_size = max(file_size, start + (row_count - 1) * stride + width)
        for index, row in enumerate(grid[:, column : column + size]):
            offset = start + index * stride + column
            if is_write:
                file.Write_at(offset, row)
                continue
            file.Read_at(offset, data := np.zeros_like(row), status)
            assert status.Get_count(MPI.BYTE) == min(max(file_size - offset, 0), size)
            assert np.array_equal(data, row)
        world.Barrier()


def is_last_round(index):
    if sys.argv[2].isdigit():
        return index == int(sys.argv[2])
    from gate import is_last_step

    return is_last_step(world, index)


file = MPI.File.Open(world, "views", MPI.MODE_CREATE | MPI.MODE_RDWR)
for index in itertools.count(1):
    run_round(file, generator.integers(2) == 0)
    if generator.integers(2):
        run_row_round(file)
    if is_last_round(index):
        break
file.Close()
assert Path("views").read_bytes() == model[:file_size].tobytes()
print(hashlib.sha256(model[:file_size]).hexdigest())
