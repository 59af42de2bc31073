"""Random operations on the current directory, and its description. The ranks import this too."""

import os
import shutil
import stat

NAMES = ["INPUT", "RESTART", "RESTART.1", "a", "b", "c"]
KINDS = ["write", "append", "rename", "rename", "remove", "link", "symlink", "chmod", "xattr"]
KINDS += ["mkdir", "mkdir", "mkfifo", "recreate", "replace"]


def create_inputs():
    for directory in ("", "INPUT/", "INPUT/a/", "INPUT/a/INPUT/", "RESTART/", "RESTART/a/"):
        os.makedirs(f"tree/{directory}", exist_ok=True)
        for name in "bc":
            apply_operation("write", f"tree/{directory}{name}", None, f"input {directory}{name}")
    os.link("tree/INPUT/b", "tree/RESTART/a/a")
    os.link("tree/RESTART/c", "tree/RESTART.1")
    os.symlink("b", "tree/INPUT/RESTART")
    os.chmod("tree/RESTART", 0o700)


def apply_operation(kind, path, other_path, text):
    if kind in ("write", "append"):
        with open(path, kind[0]) as file:
            file.write(text)
    elif kind in ("remove", "recreate", "replace"):
        shutil.rmtree(path) if _is_directory(path) else os.unlink(path)
        if kind == "recreate":
            os.mkdir(path)
        elif kind == "replace":
            os.rename(other_path, path)
    elif kind == "chmod":
        os.chmod(path, 0o700 | len(text) % 8 << 3)
    elif kind == "xattr":
        os.setxattr(path, "user.note", text.encode())
    elif kind == "symlink":
        os.symlink(os.path.basename(other_path), path)
    elif kind == "link":
        os.link(other_path, path)
    elif kind == "rename":
        os.rename(other_path, path)
    else:
        getattr(os, kind)(path)


def apply_random_operations(generator, count):
    """Return the arguments of `count` calls of `apply_operation`, which have succeeded."""
    operations = []
    while len(operations) < count:
        tree = describe_tree()
        directories = [path for path in tree if _is_directory(path)]
        path = f"{generator.choice(directories)}/{generator.choice(NAMES)}"
        kind, other_path = generator.choice(KINDS), generator.choice(list(tree)[1:] or [path])
        if _is_valid(kind, path, other_path):
            text = generator.randbytes(generator.randrange(1, 9)).hex()[1:]
            operations.append((kind, path, other_path, text))
            apply_operation(*operations[-1])
    return operations


def describe_tree():
    """Return by path the mode, the content, the extended attributes and the first hard link."""
    tree, first_paths, pending = {}, {}, ["tree"]
    for path in pending:
        status, content, attributes = os.lstat(path), None, {}
        if stat.S_ISDIR(status.st_mode):
            pending += [f"{path}/{name}" for name in sorted(os.listdir(path))]
        elif stat.S_ISLNK(status.st_mode):
            content = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            with open(path) as file:
                content = file.read()
        if _is_directory(path) or _is_file(path):
            attributes = {name: os.getxattr(path, name).decode() for name in os.listxattr(path)}
        first_path = first_paths.setdefault(status.st_ino, path)
        tree[path] = [stat.filemode(status.st_mode), content, attributes, first_path]
    return tree


def _is_valid(kind, path, other_path):
    exists = os.path.lexists(path)
    if kind in ("write", "append"):
        return not exists or _is_file(path)
    if kind in ("chmod", "xattr"):
        return _is_file(path) or _is_directory(path)
    if kind in ("rename", "replace"):
        is_nested = f"{path}/".startswith(f"{other_path}/") or other_path.startswith(f"{path}/")
        return exists == (kind == "replace") and os.path.lexists(other_path) and not is_nested
    if kind == "link":
        return not exists and _is_file(other_path)
    return exists == (kind in ("remove", "recreate"))


def _is_directory(path):
    return os.path.isdir(path) and not os.path.islink(path)


def _is_file(path):
    return os.path.isfile(path) and not os.path.islink(path)
