"""What an image needs from a node: CPU features and files."""

import functools
import os
import re
from collections.abc import Callable
from pathlib import Path

from tideover.compiled.image.format import FileReference, RestoreRefusedError
from tideover.output.comparison import compute_file_digest

# The C library, libgfortran and BLAS select code by these features once, and the image keeps it.
_INSTRUCTION_SET = re.compile(
    r"s?sse.*|pni|avx.*|amx.*|fma4?|f16c|bmi.|abm|adx|movbe|popcnt|xsave.*|rtm|v?aes|gfni|sha_ni"
    r"|v?pclmulqdq"
)


@functools.cache
def list_instruction_sets() -> tuple[str, ...]:
    """Return the CPU features that must be equal on all nodes."""
    flags = re.search(r"^flags\s*:(.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return tuple(sorted(filter(_INSTRUCTION_SET.fullmatch, flags[1].split() if flags else [])))


def check_instruction_sets(expected: tuple[str, ...]) -> None:
    """Raise `RestoreRefusedError` unless this node has exactly the `expected` ones."""
    if differences := set(expected).symmetric_difference(list_instruction_sets()):
        raise RestoreRefusedError(f"this node's CPU differs in {', '.join(sorted(differences))}")


def create_reference(path: Path, root: Path, *, has_code: bool = False) -> FileReference:
    """Describe the file at the real `path`. The piece itself holds those below `root`."""
    if path.is_relative_to(root):
        return FileReference(bytes(path.relative_to(root)), 0)
    status = path.stat()
    digest = _hash_file(path, status.st_ino, status.st_ctime_ns) if has_code else None
    return FileReference(bytes(path), status.st_size if path.is_file() else 0, digest)


def locate_file(
    reference: FileReference,
    root: Path,
    libraries: dict[str, Path],
    may_grow: Callable[[Path], bool] = lambda _: False,
) -> bytes:
    """Return the path of a file with the expected content, or raise `RestoreRefusedError`.

    Args:
        libraries: The files that this node's loader has chosen for the model, by name.
        may_grow: Returns whether another program may have appended to a file without code.
    """
    path = Path(os.fsdecode(reference.path))
    if not path.is_absolute():
        return bytes(root / path)
    has_code = reference.digest is not None
    # A name proves nothing: it may be that of a link's target, or the executable's on one node.
    other_paths = (libraries.get(path.name, path), *libraries.values()) if has_code else ()
    for candidate in filter(Path.exists, (path, *other_paths)):
        actual = create_reference(candidate, root, has_code=has_code)
        has_grown = not has_code and actual.size > reference.size and may_grow(candidate)
        if has_grown or (actual.size, actual.digest) == (reference.size, reference.digest):
            return bytes(candidate)
    problem = "has changed" if path.exists() else "is missing"
    raise RestoreRefusedError(f"{path}, which the model has open or loaded, {problem}")


@functools.cache
def _hash_file(path: Path, inode: int, change_time_ns: int) -> str:
    return compute_file_digest(path)
