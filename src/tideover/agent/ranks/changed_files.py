"""Selects and uploads the files that a failed job's ranks have changed since the last commit."""

import filecmp
import functools
import os
import stat
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

from tideover.agent.context import NodeContext
from tideover.agent.evidence import EvidenceUpload
from tideover.agent.tasks import gather_all, run_in_thread
from tideover.output.manifest import Manifest
from tideover.output.scanner import BLOCK_SIZE, list_tree, open_for_reading
from tideover.rank.compiled.inputs import iterate_inputs


async def upload_changed_files(
    context: NodeContext,
    directories: Mapping[int, Path],
    read_manifest: Callable[[int], Manifest],
    is_placeholder: Callable[[int, Path], bool],
) -> None:
    """Upload from each rank's directory. The callables take a rank, and run in a thread."""
    model, upload = context.settings.program.model, EvidenceUpload(context)
    inputs = await run_in_thread(lambda: dict(iterate_inputs(model.input_files if model else ())))

    def list_files(rank: int) -> dict[str, int]:
        root = directories[rank]
        sizes = list_changed_files(root, read_manifest(rank), inputs) if root.is_dir() else {}
        return {path: size for path, size in sizes.items() if not is_placeholder(rank, root / path)}

    for rank, root in directories.items():
        sizes = await run_in_thread(list_files, rank)
        await gather_all(
            upload.put_file(f"rank-{rank}/{path}", functools.partial(_read_file, root, path), size)
            for path, size in sizes.items()
        )


def list_changed_files(
    root: Path, committed: Manifest, inputs: Mapping[str, Path]
) -> dict[str, int]:
    """Return the size of each regular file that is neither committed nor a copy of an input."""
    versions = {
        entry.path: (entry.size, entry.modified_ns) for entry in committed.list_published_files()
    }

    def is_input(path: str) -> bool:
        return path in inputs and filecmp.cmp(root / path, inputs[path], shallow=False)

    return {
        path: status.st_size
        for path, status in list_tree(root).items()
        if stat.S_ISREG(status.st_mode)
        and versions.get(path) != (status.st_size, status.st_mtime_ns)
        and not is_input(path)
    }


def _read_file(root: Path, path: str) -> Iterator[bytes]:
    """The file is opened at once, since a store would take its errors for its own."""
    file = os.fdopen(open_for_reading(root, path), "rb")

    def iterate_blocks() -> Iterator[bytes]:
        with file:
            while block := file.read(BLOCK_SIZE):
                yield block

    return iterate_blocks()
