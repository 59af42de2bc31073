"""Makes seeded file calls on all ranks at once, in rounds, and saves their results.

The arguments are the seed and the count of rounds. `concurrent_operations.py` checks the history.
"""

import ctypes
import errno
import fcntl
import itertools
import json
import os
import random
import sys

from gate import pass_gate
from mpi4py import MPI

NAMES = ("a", "b", "d/c")
LOCKED_PATHS = ("d", "log")
RENAME_NOREPLACE, AT_FDCWD = 1, -100
# The count and the size of the buffers, and whether RWF_APPEND replaces O_APPEND.
APPEND_FORMS = (
    (1, 100, False),
    (1, 100, True),
    (600, 3, False),
    (600, 3, True),
    (1, 1_100_000, False),
    (3, 400_000, False),
)

comm, libc = MPI.COMM_WORLD, ctypes.CDLL(None, use_errno=True)
seed, round_count = map(int, sys.argv[1:])
os.makedirs("d", exist_ok=True)
log = os.open("log", os.O_RDWR | os.O_CREAT)
appended_log = os.open("log", os.O_WRONLY | os.O_APPEND)
lock_descriptors = {path: os.open(path, os.O_RDONLY) for path in LOCKED_PATHS}


def draw_operation(generator, kind, index):
    if kind == "append":
        return ["append", *generator.choice(APPEND_FORMS)]
    if kind == "lock":
        return [generator.choice(("lock", "lock", "unlock")), generator.choice(LOCKED_PATHS)]
    first, second = generator.sample(NAMES, 2)
    if kind == "rename":
        return ["rename", first, second, generator.choice((0, 0, RENAME_NOREPLACE))]
    return generator.choice(
        (["symlink", first, f"{index}.{comm.rank}"], ["unlink", first], ["readlink", first])
    )


def apply_operation(name, *arguments):
    match name, *arguments:
        case "append", count, size, has_flag:
            buffers = [b"%d" % comm.rank * size] * count
            if has_flag:
                return os.pwritev(log, buffers, 0, os.RWF_APPEND)
            if count == 1:
                return os.write(appended_log, *buffers)
            return os.writev(appended_log, buffers)
        case (("lock" | "unlock"), path):
            operation = fcntl.LOCK_EX | fcntl.LOCK_NB if name == "lock" else fcntl.LOCK_UN
            return fcntl.flock(lock_descriptors[path], operation)
        case "rename", source, target, flags:
            if libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags):
                raise OSError(ctypes.get_errno(), "renameat2")
        case "symlink", path, target:
            return os.symlink(target, path)
        case _:
            return getattr(os, name)(*arguments)


def take_state():
    """Return the links, and the rank and the size of each run in the log, which is then emptied."""
    data, runs = os.pread(log, os.fstat(log).st_size, 0), []
    while data:
        rest = data.lstrip(data[:1])
        runs.append([data[0] - ord("0"), len(data) - len(rest)])
        data = rest
    os.ftruncate(log, 0)
    return {name: os.readlink(name) for name in NAMES if os.path.islink(name)}, runs


history, kinds = [], itertools.cycle(("rename", "name", "rename", "lock", "rename", "append"))
shared_generator, own_generator = random.Random(seed), random.Random(f"{seed} {comm.rank}")
for index, kind in zip(range(round_count), kinds, strict=False):
    if index % (round_count // 5) == round_count // 10:
        pass_gate(comm)
    is_same_call = shared_generator.random() < 0.5
    operation = draw_operation(shared_generator if is_same_call else own_generator, kind, index)
    comm.Barrier()
    try:
        result = apply_operation(*operation)
    except OSError as error:
        result = errno.errorcode[error.errno]
    calls = comm.gather([operation, result])
    if comm.rank == 0:
        history.append([calls, *take_state()])
if comm.rank == 0:
    with open("history.json", "w") as file:
        json.dump(history, file)
