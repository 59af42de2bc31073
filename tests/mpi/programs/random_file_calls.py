"""Records random reads near the end of a file, for a comparison with a real library.

Arguments: SEED, CALL_COUNT and the names of the routines. All ranks draw the same numbers.
"""

import random
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

world, generator, lines = MPI.COMM_WORLD, random.Random(int(sys.argv[1])), []


def draw_datatype():
    count, length = generator.randint(1, 3), generator.randint(1, 3)
    name, arguments = generator.choice(
        [
            ("Dup", ()),
            ("Create_contiguous", (count,)),
            ("Create_vector", (count, length, length + generator.randrange(2))),
            ("Create_indexed", ([count, length], [0, count + generator.randrange(2)])),
            ("Create_indexed", ([length], [count - 1])),
            ("Create_resized", (0, 4 * count)),
            ("Create_subarray", ([3, 3], [count, length], [3 - count, 0])),
        ]
    )
    return getattr(MPI.INT, name)(*arguments).Commit(), f"{name}{arguments}"


def read_items(name, position, items):
    if name == "mixed":
        name = "Read_all" if world.rank else "Read_at_all"
    arguments, status = [position] * ("_at" in name), MPI.Status()
    file.Seek(0 if arguments else position)
    file.Seek_shared(position)
    if name.startswith("I"):
        getattr(file, name)(*arguments, items).Wait(status)
    elif name.endswith("begin"):
        getattr(file, name)(*arguments, items)
        getattr(file, name.replace("begin", "end"))(items, status)
    else:
        getattr(file, name)(*arguments, items, status)
    return status.Get_count(MPI.BYTE)


file = MPI.File.Open(world, "data", MPI.MODE_CREATE | MPI.MODE_RDWR)
for _ in range(int(sys.argv[2])):
    size = generator.randint(1, 60)
    file.Set_view(0, MPI.INT, MPI.INT)
    file.Set_size(0)
    file.Write_at_all(0, np.arange(1, 1 + size * (not world.rank), dtype=np.int32))
    file.Set_atomicity(generator.randrange(4) == 0)
    world.Barrier()
    (filetype, file_text), (datatype, memory_text) = draw_datatype(), draw_datatype()
    displacement = 4 * max(size - generator.randint(0, 20), 0)
    displacement += generator.choice([0, 8, 400]) * world.rank
    file.Set_view(displacement, MPI.INT, filetype)
    name, count = generator.choice(sys.argv[3:]), generator.randint(1, 3)
    data = np.full(40, -1, np.int32)
    byte_count = read_items(name, generator.randrange(3), [data, count, datatype])
    result = byte_count, file.Get_position(), data.tolist()
    lines.append(f"{name} {file_text} {memory_text} {count} | " + " | ".join(map(str, result)))
    world.Barrier()
    filetype.Free(), datatype.Free()
file.Close()
Path(f"result.{world.rank}").write_text("\n".join(lines))
