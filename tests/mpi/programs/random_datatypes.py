"""Writes the bounds, contents and packed bytes of random nested datatypes."""

import hashlib
import math
import random
import sys

from mpi4py import MPI
from results import IS_OPEN_MPI, write_result

BASIC_TYPES = [MPI.CHAR, MPI.SHORT, MPI.INT, MPI.DOUBLE, MPI.C_FLOAT_COMPLEX]
BASIC_TYPES += [MPI.DOUBLE_INT, MPI.SHORT_INT, MPI.TWOINT]
ORIGIN = 1 << 20
generator = random.Random(int(sys.argv[1]))
draw = generator.randint
memory = memoryview(generator.randbytes(2 * ORIGIN))


def draw_list(count, low, high):
    return [draw(low, high) for _ in range(count)]


def draw_length():
    return generator.choice([0, *[1, 2, 3] * 4])


def draw_subarray():
    sizes = draw_list(draw(1, 3), 1, 4)
    subsizes = [draw(1, size) for size in sizes]
    starts = [draw(0, size - subsize) for size, subsize in zip(sizes, subsizes, strict=True)]
    return sizes, subsizes, starts, generator.choice([MPI.ORDER_C, MPI.ORDER_F])


def draw_darray():
    sizes = draw_list(draw(1, 2), 3, 7)
    kinds = [MPI.DISTRIBUTE_BLOCK, MPI.DISTRIBUTE_CYCLIC, MPI.DISTRIBUTE_NONE]
    kinds = generator.choices(kinds, k=len(sizes))
    grid = [1 if kind == MPI.DISTRIBUTE_NONE else draw(1, 3) for kind in kinds]
    arguments = [
        draw(1, 3) if kind == MPI.DISTRIBUTE_CYCLIC else MPI.DISTRIBUTE_DFLT_DARG for kind in kinds
    ]
    rank_count, order = math.prod(grid), generator.choice([MPI.ORDER_C, MPI.ORDER_F])
    return rank_count, draw(0, rank_count - 1), sizes, kinds, arguments, grid, order


def create_datatype(depth):
    """Return a datatype and its description."""
    if not depth:
        datatype = generator.choice(BASIC_TYPES)
        return datatype, datatype.name
    count = draw(1, 3)
    lengths = [draw_length() for _ in range(count)]
    # No stride is -1 byte, which Open MPI mistakes for the extent.
    choices = {
        "Create_contiguous": (draw_length(),),
        "Create_vector": (draw_length(), draw_length(), generator.choice([-3, -2, 0, 1, 2, 5])),
        "Create_hvector": (
            draw_length(),
            draw_length(),
            2 * draw(-20, 35) + generator.choice([0, 43]),
        ),
        "Create_indexed": (lengths, draw_list(count, -3, 9)),
        "Create_hindexed": (lengths, draw_list(count, -30, 90)),
        "Create_indexed_block": (draw_length(), draw_list(count, -3, 9)),
        "Create_hindexed_block": (draw_length(), draw_list(count, -30, 90)),
        "Create_struct": (lengths, draw_list(count, -30, 90)),
        "Create_resized": (draw(-9, 9), draw(1, 50)),
        "Create_subarray": draw_subarray(),
        "Create_darray": draw_darray(),
        "Dup": (),
    }
    name, arguments = generator.choice(list(choices.items()))
    if name == "Create_struct":
        old_types, texts = zip(
            *(create_datatype(draw(0, depth - 1)) for _ in range(count)), strict=True
        )
        return MPI.Datatype.Create_struct(*arguments, old_types), f"struct{arguments, texts}"
    old_type, text = create_datatype(draw(0, depth - 1))
    if name == "Create_darray" and not old_type.size:  # Open MPI refuses it.
        name, arguments = "Dup", ()
    return getattr(old_type, name)(*arguments), f"{text}.{name}{arguments}"


def describe_contents(datatype):
    if datatype.is_predefined:
        return datatype.name
    _, combiner, parameters = datatype.decode()
    parameters.pop("datatypes", None)
    return combiner, parameters, [describe_contents(item) for item in datatype.contents[-1]]


for _ in range(int(sys.argv[2])):
    datatype, text = create_datatype(3)
    datatype.Commit()
    extents = datatype.Get_extent(), datatype.Get_true_extent()
    # Open MPI's true bounds of an empty type can be LONG_MAX and LONG_MIN.
    defined_extents = extents[: 1 if IS_OPEN_MPI and not datatype.size else 2]
    results = [datatype.size, defined_extents, describe_contents(datatype)]
    if datatype.size and 2 * datatype.extent + sum(map(abs, extents[1])) < ORIGIN:
        packed, status = bytearray(2 * datatype.size), MPI.Status()
        source = [MPI.buffer.fromaddress(MPI.buffer(memory).address + ORIGIN, 0), 2, datatype]
        MPI.COMM_SELF.Sendrecv(source, 0, recvbuf=packed, status=status)
        results += [hashlib.sha256(packed).hexdigest()[:8], status.Get_count(datatype)]
    write_result(text, "=>", *results)
    datatype.Free()
