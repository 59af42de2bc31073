"""Programs with files in their working directory, which is a tmpfs or the file server's mount."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import shutil
import sqlite3
import struct
import subprocess
import tempfile
from pathlib import Path

from steps import (
    compute_digest,
    get_error_name,
    iterate_steps,
    libc,
    record_values,
    run_selected_program,
)


def run_scratch_files():
    """Random names, unlinked files, holes, links, modes, times, positions and listings."""
    directory, paths = tempfile.mkdtemp(), []
    unlinked_file = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
    os.chdir(directory)
    sparse = os.open("sparse", os.O_RDWR | os.O_CREAT, 0o400)
    os.pwrite(sparse, b"end", 1 << 33)
    os.utime("sparse", ns=(1, 2))
    os.link("sparse", "second name")
    os.symlink("sparse", "link")
    os.makedirs("nested/empty")
    appended = os.open("nested/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    shared_position = os.dup(unlinked_file.fileno())
    handle = os.open("nested", os.O_PATH)
    identity, listing = os.fstat(sparse)[1:3], os.listdir()
    for step in iterate_steps():
        descriptor, path = tempfile.mkstemp(dir="nested")
        for number in (descriptor, appended, shared_position):
            os.write(number, b"%d" % step)
        os.close(descriptor)
        paths.append(path)
        status = os.stat("link")
        record_values([Path(path).read_text() for path in (*paths, "nested/log")])
        record_values(unlinked_file.tell(), os.pread(shared_position, 99, 0))
        record_values(status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns)
        record_values(status[1:3] == identity, os.pread(sparse, 9, (1 << 33) - 2))
        record_values(os.listdir() == listing, os.stat("log", dir_fd=handle).st_size)


def run_mappings():
    """Dirty pages of shared mappings, of an unlinked file too, and a changed private mapping."""
    descriptors = [os.open(name, os.O_RDWR | os.O_CREAT) for name in ("shared", "gone", "private")]
    for descriptor in descriptors:
        os.write(descriptor, b"x" * (1 << 16))
    shared, unlinked = (mmap.mmap(descriptor, 1 << 16) for descriptor in descriptors[:2])
    private = mmap.mmap(descriptors[2], 1 << 16, mmap.MAP_PRIVATE)
    os.unlink("gone")
    libc.mmap.restype = ctypes.c_void_p
    with open("closed", "w+b") as file:  # The close of any descriptor would write the dirty pages.
        file.truncate(4096)
        address = libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
    for step in iterate_steps():
        ctypes.memset(address + step, step + 1, 1)
        record_values(ctypes.string_at(address, 6))
        for mapping in (shared, unlinked):
            mapping[step * 5000] = step
        private[step * 4096 : (step + 1) * 4096] = bytes([step % 2]) * 4096
        os.pwrite(descriptors[0], bytes([step]), 100 + step)
        record_values([compute_digest(mapping) for mapping in (shared, unlinked, private)])
        record_values([compute_digest(os.pread(item, 1 << 16, 0)) for item in descriptors])


def run_locks():
    """Locks of all three kinds, which a new child tests."""

    def lock_description(descriptor, _):
        fcntl.fcntl(
            descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 5, 1, 0)
        )

    def lock_range(start):
        return lambda descriptor, flags: fcntl.lockf(descriptor, flags, 10, start)

    def is_locked(path, lock_file):
        if (pid := os.fork()) == 0:
            flags = fcntl.LOCK_EX | fcntl.LOCK_NB
            os._exit(
                get_error_name(lock_file, os.open(path, os.O_RDWR), flags) == "BlockingIOError"
            )
        return os.waitpid(pid, 0)[1] != 0

    locks = {"bsd": fcntl.flock, "posix": lock_range(100), "description": lock_description}
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in locks]
    os.open("posix", os.O_RDONLY)
    for descriptor, lock_file in zip(descriptors, locks.values(), strict=True):
        lock_file(descriptor, fcntl.LOCK_EX)
    for step in iterate_steps():
        if step == 4:
            for descriptor in descriptors:
                os.close(descriptor)
        record_values([is_locked(*item) for item in locks.items()])
        record_values(is_locked("posix", lock_range(110)))


def run_paths():
    """A renamed working directory, and an executable and a library that are unlinked in use."""
    os.mkdir("before")
    os.chdir("before")
    shutil.copy(shutil.which("cat"), "cat")
    ctypes.CDLL("libm.so.6")
    library_path = re.search(r"/\S*/libm[.-]\S*", Path("/proc/self/maps").read_text())[0]
    for name in ("unlinked.so", "library.so"):
        shutil.copy(library_path, name)
    child = subprocess.Popen(["./cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    library, handle = ctypes.CDLL("./unlinked.so"), ctypes.CDLL("./library.so")._handle
    descriptor = os.open("data", os.O_WRONLY | os.O_CREAT)
    os.unlink("cat")
    os.unlink("unlinked.so")
    os.rename("../before", "../after")
    for step in iterate_steps():
        child.stdin.write(b"%d\n" % step)
        paths = (os.getcwd(), os.readlink(f"/proc/self/fd/{descriptor}"))
        record_values([os.path.basename(path) for path in paths], child.stdout.readline())
        # ld.so recognizes a loaded library under another path by st_dev and st_ino.
        is_same = ctypes.CDLL("./" * (step + 2) + "library.so")._handle == handle
        record_values(library.ilogb(ctypes.c_double(3.0**step)), is_same)
    child.communicate()


def run_directory_position():
    """A directory stays partly read while its entries are removed."""
    os.mkdir("entries")
    for number in range(600):
        open(f"entries/{number:04}-{'x' * 100}", "w").close()
    entries, removed_count = os.scandir("entries"), 0
    for _ in iterate_steps():
        for _, entry in zip(range(100), entries, strict=False):
            os.unlink(entry.path)
            removed_count += 1
    record_values(removed_count, os.listdir("entries"))


def run_sqlite():
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(contextlib.closing(sqlite3.connect(name)))
            for name in ("rollback.db", "wal.db")
        ]
        connections[1].execute("pragma journal_mode=wal")
        for connection in connections:
            connection.execute("create table samples (value)")
        for step in iterate_steps():
            for connection in connections:
                connection.execute("insert into samples values (?)", (step,))
                if step % 2:
                    connection.commit()
                record_values(connection.execute("select sum(value) from samples").fetchone())


def run_hdf5():
    import h5py

    with h5py.File("output.h5", "w") as file:
        for step in iterate_steps():
            file[f"step{step}"] = [step * index for index in range(1000)]
            # HDF5 recognizes an open file by st_dev and st_ino.
            with h5py.File("output.h5", "r+") as same_file:
                record_values([sum(item[:]) for item in same_file.values()])


def run_netcdf():
    import netCDF4

    with netCDF4.Dataset("output.nc", "w") as dataset:
        dataset.createDimension("time")
        dataset.createDimension("x", 1000)
        variable = dataset.createVariable("field", "f8", ("time", "x"), zlib=True)
        for step in iterate_steps():
            variable[step] = [step * index for index in range(1000)]
            record_values(variable[:].sum())
    record_values(compute_digest(Path("output.nc").read_bytes()))


def run_host_mapping(path):
    """A private and a shared mapping whose descriptor is closed."""
    libc.mmap.restype = ctypes.c_void_p
    with open(path, "rb") as file:
        addresses = [
            libc.mmap(None, 1 << 16, mmap.PROT_READ, flags, file.fileno(), 0)
            for flags in (mmap.MAP_PRIVATE, mmap.MAP_SHARED)
        ]
    for step in iterate_steps():
        record_values(ctypes.string_at(addresses[step % 2]))


if __name__ == "__main__":
    run_selected_program(globals())
