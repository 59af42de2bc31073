"""Makes a path below `job.output_directory` valid in another process, whose directory differs."""

import io
import pickle
from pathlib import PurePosixPath
from typing import Any

PLACEHOLDER = "\0output_directory"  # No path contains a null character.

_spellings: tuple[str, ...] = ()
_name = b""


def set_output_directory(*spellings: str) -> None:
    """Set this process's directory. All `spellings` end in one name, which occurs nowhere else."""
    global _spellings, _name
    _spellings, _name = spellings, PurePosixPath(spellings[0]).name.encode()


def contract_paths(text: str) -> str:
    """Replace the directory's path in `text`."""
    for spelling in sorted(_spellings, key=len, reverse=True):
        text = text.replace(spelling, PLACEHOLDER)
    return text


def expand_paths(text: str) -> str:
    """Invert `contract_paths`. Outside a job the directory is `output`, as under mpiexec."""
    return text.replace(PLACEHOLDER, _spellings[0] if _spellings else "output")


def relocate_pickle(data: bytes, value: Any) -> bytes:
    """Return `data`, the pickle of `value`, or one whose paths follow the process that loads it."""
    if not _name or _name not in data:
        return data
    stream = io.BytesIO()
    _RelocatingPickler(stream, pickle.HIGHEST_PROTOCOL).dump(value)
    return stream.getvalue()


class _Expansion(tuple[str]):
    def __reduce__(self) -> tuple[Any, ...]:
        return expand_paths, tuple(self)


class _RelocatingPickler(pickle._Pickler):
    """The C pickler has no hook for strings."""

    def save(self, obj: Any, save_persistent_id: bool = True) -> None:
        is_path = isinstance(obj, PurePosixPath)
        if (is_path or type(obj) is str) and (text := contract_paths(str(obj))) != str(obj):
            arguments = (_Expansion([text]),) if is_path else (text,)
            function = type(obj) if is_path else expand_paths
            self.save_reduce(function, arguments)  # type: ignore[attr-defined]
        else:
            super().save(obj, save_persistent_id)  # type: ignore[misc]
