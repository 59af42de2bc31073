"""Compares seeded file operations from several groups with those on a plain directory.

    python -m tests.filesystem.random_operations --seeds 20 --operations 5000

After a rollback the plain directory is rebuilt by a replay of the operations up to the checkpoint.
"""

import argparse
import collections
import contextlib
import fcntl
import os
import random
import shutil
import tempfile
from pathlib import Path

from tests.filesystem import operations
from tests.filesystem.harness import Job
from tideover.filesystem.records import STRIPE_BYTES
from tideover.filesystem.references import LockKind

NAMES = ("a", "b", "c", "input", "inputs")
OPEN_FLAGS = (
    os.O_RDONLY,
    os.O_RDWR,
    os.O_RDWR | os.O_CREAT,
    os.O_RDWR | os.O_CREAT,
    os.O_RDWR | os.O_CREAT | os.O_EXCL,
    os.O_RDWR | os.O_CREAT | os.O_TRUNC,
    os.O_WRONLY | os.O_CREAT | os.O_APPEND,
)
VARIANTS = ("shared", "old kernel", "private")
FAULT_PROBABILITY = 0.02


def create_inputs(directory):
    (directory / "inputs" / "a").mkdir(parents=True)
    generator = random.Random(0)
    for name, size in (("input", 200_000), ("inputs/b", 10), ("inputs/a/input", 5000)):
        (directory / name).write_bytes(generator.randbytes(size))
    (directory / "inputs" / "c").symlink_to("b")


class PlainDirectory:
    """The expected results. Its operations have absolute paths."""

    def __init__(self, directory, group_count):
        self.directory, self.history = directory, []
        self.files = [{} for _ in range(group_count)]
        create_inputs(directory)

    def apply_operation(self, group, operation):
        self.history.append((group, operation))
        name, *arguments = resolve_paths(operation, self.directory)
        return operations.apply_operation(self.files[group], name, *arguments)

    def roll_back(self, operation_count):
        self.close()
        history, self.history = self.history[:operation_count], []
        create_inputs(self.directory)
        for item in history:
            self.apply_operation(*item)

    def close(self):
        for files in self.files:
            while files:
                os.close(files.popitem()[1])
        shutil.rmtree(self.directory)


def resolve_paths(operation, directory):
    return [str(directory / item) if isinstance(item, Path) else item for item in operation]


def draw_path(generator, directory):
    """Return an existing path, a name in an existing directory, or a name below any file."""
    paths = sorted(path.relative_to(directory) for path in directory.rglob("*"))
    directories = [Path(), *(path for path in paths if (directory / path).is_dir())]
    if paths and generator.random() < 0.5:
        return generator.choice(paths)
    parents = directories if generator.random() < 0.9 else directories + paths
    return generator.choice(parents) / generator.choice(NAMES)


def draw_offset(generator):
    if generator.random() < 0.1:
        return generator.choice((1, 2)) * STRIPE_BYTES + generator.randrange(-3000, 3000)
    return generator.randrange(generator.choice((100, 10_000, 300_000)))


def draw_operation(generator, directory, files, key):
    path, choice = draw_path(generator, directory), generator.choice
    if files and generator.random() < 0.55:
        key, data = choice(sorted(files)), generator.randbytes(choice((1, 80, 5000, 70_000)))
        lock_type = choice((fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK))
        lock_range = generator.randrange(20), generator.randrange(10)
        if fcntl.fcntl(files[key], fcntl.F_GETFL) & os.O_APPEND:
            return choice((("write", key, data), ("write", key, data), ("close", key)))
        return choice(
            (
                ("write", key, data),
                ("pwrite", key, data, draw_offset(generator)),
                ("read", key, len(data)),
                ("pread", key, len(data), draw_offset(generator)),
                ("pread", key, len(data), 0),
                ("ftruncate", key, draw_offset(generator)),
                ("seek", key, 0, choice((os.SEEK_SET, os.SEEK_END))),
                ("fstat", key),
                # The plain side is one process, in which POSIX locks would never conflict.
                ("lock", key, choice((LockKind.FLOCK, LockKind.OPEN_FILE)), lock_type, *lock_range),
                ("close", key),
            )
        )
    return choice(
        (
            ("open", key, path, choice(OPEN_FLAGS), 0o644),
            ("open", key, path, choice(OPEN_FLAGS), 0o600),
            ("mkdir", path),
            ("rmdir", path),
            ("unlink", path),
            ("rename", path, draw_path(generator, directory)),
            ("rename", path, draw_path(generator, directory)),
            ("link", path, draw_path(generator, directory)),
            ("symlink", choice(NAMES), path),
            ("readlink", path),
            ("truncate", path, draw_offset(generator)),
            ("chmod", path, choice((0o700, 0o755, 0o751))),
            ("utime", path, 5, generator.randrange(10**18)),
            (choice(("stat", "lstat")), path),
            ("listdir", path.parent),
        )
    )


def close_directories(job, plain, group):
    """Offsets and sizes of open directories are particular to each file system."""
    for key, descriptor in list(plain.files[group].items()):
        if os.path.isdir(descriptor):
            plain.apply_operation(group, ("close", key))
            job[group].run("os.close(files.pop(key))", key=key)


def compare_operations(directory, seed, operation_count, group_count, variant):
    """Raise `AssertionError` at the first difference. Return the counts of what was done."""
    generator, counts = random.Random(seed), collections.Counter()
    job = Job(directory, group_count, is_old_kernel=variant == "old kernel")
    is_private = variant == "private"
    root = (job.directory / "tmp" if is_private else job.launch_directory) / "tree"
    create_inputs(root)
    host_tree = operations.describe_tree(root)
    previous_umask = os.umask(0o022)
    plain = PlainDirectory(directory / "plain", group_count)
    with job, contextlib.closing(plain), contextlib.ExitStack() as stack:
        stack.callback(os.umask, previous_umask)
        checkpoint, saved_count = job.take_checkpoint(), 0
        for index in range(operation_count):
            group = 0 if is_private else generator.randrange(group_count)
            operation = draw_operation(generator, plain.directory, plain.files[group], index)
            expected = plain.apply_operation(group, operation)
            source = "operations.apply_operation(files, *operation)"
            actual = job[group].run(source, operation=resolve_paths(operation, root))
            context = f"seed {seed}, index {index}, group {group}: {str(operation)[:200]}"
            assert actual == expected, f"{context}: {actual!r:.200} != {expected!r:.200}"
            counts[operation[0]] += not str(expected).startswith("errno")
            close_directories(job, plain, group)
            if generator.random() < FAULT_PROBABILITY:
                fault = generator.choice(("checkpoint", "rollback", "takeover"))
                counts[fault] += 1
                if fault == "rollback":
                    job.roll_back(checkpoint)
                    plain.roll_back(saved_count)
                    continue
                if fault == "takeover":
                    checkpoint = job.take_over(generator.randrange(group_count))
                else:
                    checkpoint = job.take_checkpoint()
                saved_count = len(plain.history)
        expected = operations.describe_tree(plain.directory)
        for group in range(1 if is_private else group_count):
            actual = job[group].run("operations.describe_tree(root)", root=root)
            assert actual == expected, f"seed {seed}: the trees differ on group {group}"
        assert (job.failures, job.lost_links) == ([], []), f"seed {seed}"
    assert operations.describe_tree(root) == host_tree, f"seed {seed}: the host's files changed"
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--operations", type=int, default=5000)
    parser.add_argument("--groups", type=int, default=3)
    options = parser.parse_args()
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        variant = VARIANTS[seed % len(VARIANTS)]
        with tempfile.TemporaryDirectory() as directory:
            counts = compare_operations(
                Path(directory).resolve(), seed, options.operations, options.groups, variant
            )
        print(f"seed {seed}, {variant}: equal, {dict(sorted(counts.items()))}", flush=True)


if __name__ == "__main__":
    main()
