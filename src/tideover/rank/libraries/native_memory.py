"""Saves and restores the native memory that has changed since step 0.

Every process of a rank has the same *initial* regions after step 0, at other addresses. A piece has
the parts of them that differ from then, and the new heap blocks that those point to. It holds a
pointer as a target and an offset. Any other pointer keeps the restoring process's value.
"""

import contextlib
import ctypes
import importlib
import itertools
import os
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import xxhash

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.libraries import regions
from tideover.rank.libraries.allocations import create_block
from tideover.rank.libraries.block_order import order_initial_blocks
from tideover.rank.libraries.handles import NativeHandles
from tideover.rank.libraries.loader import LibraryLoader, is_extension
from tideover.rank.libraries.open_logs import STREAM_PREFIX, OpenLogs
from tideover.rank.libraries.packages import find_model_packages, find_package
from tideover.rank.libraries.parts import (
    PART_BYTES,
    InitialContent,
    Part,
    PartEncoder,
    SavedPart,
    split_regions,
    write_part,
)
from tideover.rank.libraries.pointers import NO_TARGET, Mask, PointerTargets, find_reachable
from tideover.rank.libraries.rebuilt_libraries import relocate_parts
from tideover.rank.libraries.regions import HEAP_NAME, MemoryRegion
from tideover.rank.libraries.shared_objects import SharedObject, Words
from tideover.rank.libraries.threads import THREAD_PREFIX, LibraryThreads, create_ended_thread
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.holders import format_names
from tideover.rank.variables import walk_own_variables
from tideover.state.codec import EncodedState, encode_state, read_state
from tideover.state.format import Array

# The smallest parts that are not zero, up to this total, are copied after step 0.
COPIED_BYTES = 32 << 20
# A new block gets the alignment of the original's address, up to that of a vector register.
_MAX_ALIGNMENT = 64
_ADVICE = "Keep in the state whatever it carries between steps"
_ZEROS = np.zeros(2 * PART_BYTES, np.uint8)


class NativeMemory:
    """Create this after step 0.

    Args:
        variables: The program's variables, each with its name.
        report: Shows a message to the user.

    Attributes:
        handles: A piece has the blocks behind those that its variables have.
        references: Those to the interpreter's objects, which the caller must save.
    """

    def __init__(
        self,
        loader: LibraryLoader,
        variables: Iterable[tuple[str, object]],
        output_directory: Path,
        report: Callable[[str], None],
        *,
        is_strict: bool,
    ) -> None:
        self._loader, self._report, self._is_strict = loader, report, is_strict
        self._threads = LibraryThreads(loader.libraries)
        self.wait_for_threads()
        self.handles = NativeHandles(loader.list_blocks)
        self._library_count = len(loader.libraries)
        self._late_libraries: dict[str, SharedObject] = {}
        # Of those libraries' parts, whether each may point to a block from a static constructor.
        self._late_parts: dict[str, bool] = {}
        loader.after_load = self._add_late_libraries
        self._output_directory, self._pid = os.path.realpath(output_directory), os.getpid()
        self._save_count = 0
        self._reported_names: set[str] = set()
        self._roots = roots = regions.find_roots(loader.libraries, variables)
        self.references = roots.references
        packages, self._package_names = find_model_packages()
        self._wheel_names = [i.name for i in loader.installed if find_package(i.path) in packages]
        self._blocks, heap, is_unordered = order_initial_blocks(loader.list_blocks(), roots)
        self._targets = [*roots.images, *roots.objects, *heap]
        self._contents: dict[str, InitialContent] = {}
        self._foreign_values: dict[str, int] = {}
        self._foreign_keys: dict[int, str] = {}
        self._add_contents(self._scan_roots() if self._targets else [])
        # The last item is that of `NO_TARGET`.
        is_unordered = np.pad(is_unordered, (len(self._targets) - len(heap), 1))
        for content in self._contents.values():
            items = content.part.items
            content.has_unordered_rows = items is not None and bool(is_unordered[items].any())
            content.has_unordered_targets = bool(is_unordered[content.pointers.targets].any())

    def wait_for_threads(self) -> None:
        """Call before a capture or a restore, which no thread of a saved library may overlap."""
        if not (name := self._threads.wait_for_threads()):
            return
        if self._is_strict:
            raise UnsavedVariableError(
                f"a thread of {name} is still running long after its step, and no checkpoint can "
                "hold its variables. Join it within the step"
            )
        self._threads = LibraryThreads([])

    def save(self, state_arrays: Iterable[Array]) -> EncodedState | None:
        """Return a piece's section, or None if there is no native memory.

        A restore of the state writes into `state_arrays`, so their memory is left out.
        """
        self._report_omitted_libraries()
        if not self._targets:
            return None
        is_live, new_blocks = self._compare_blocks()
        new_blocks, heap = regions.group_blocks(new_blocks, "new")
        space = PointerTargets(self._targets + heap, np.append(is_live, new_blocks[:, 0] > 0))
        ranges = [(item.ctypes.data, item.nbytes) for item in state_arrays if item.flags.forc]
        logs, state_keys, changed = OpenLogs(self._output_directory), [], []
        references = [item.address for item in self.references]
        encoder = PartEncoder(
            space, len(is_live), self._foreign_keys, logs, references, self._threads
        )
        for key, content in self._contents.items():
            part = content.part
            if part.items is not None:
                part.is_used = content.is_used & is_live[part.items]
            if part.is_used.all() and _is_inside(part, ranges):
                state_keys.append(key)
            elif (
                self._late_parts.get(key)
                or content.has_unordered_rows
                or content.has_unordered_targets
                or content.has_lost_target(is_live)
                or content.has_stream(logs)
                or content.has_changed()
                or content.has_thread(self._threads)
            ):
                part.scan(space)
                encoder.add_part(part, content)
                changed.append(part)
        new_parts = list(split_regions(heap, len(is_live)))
        is_root = np.arange(len(space.addresses)) < len(is_live)
        handles = space.find_pointers(np.fromiter(sorted(self.handles.saved), np.int64).view("B"))
        is_root[handles.targets] = True
        is_reached = _keep_reachable(space, is_root, changed, new_parts)
        for part in new_parts:
            if part.is_used.any():
                encoder.add_part(part, None)
        self._report_names(
            (part.region.name for part in changed), "checkpoints also hold {}, which steps change"
        )
        self._report_names(
            encoder.lost_names,
            "checkpoints omit the pointers that steps store in {}, since they "
            "lead out of the library. A step must not use one that an earlier step has stored",
        )
        self._report_late_handles(new_blocks[~is_reached[len(is_live) :], 0])
        alignments = np.minimum(space.addresses & -space.addresses, _MAX_ALIGNMENT) * is_reached
        record = {
            "parts": encoder.parts,
            "state": state_keys,
            "targets": _describe_regions(self._targets),
            "heap": _describe_regions(heap),
            "alignments": alignments[len(is_live) :].astype(np.uint8).tobytes(),
            "foreign": encoder.foreign_values,
            "descriptors": logs.descriptors,
            "reported": sorted(self._reported_names),
            "handles": np.stack([handles.values, handles.targets], 1).tobytes(),
            "layouts": self._roots.layout_digests,
            "libraries": {path: _find_module_name(i) for path, i in self._late_libraries.items()},
        }
        return encode_state(record)

    def restore(self, data: memoryview, *, is_import: bool) -> None:
        """Invert `save`, before the state is restored. An empty section has no change.

        `is_import`: the section is from another job, whose libraries may have been changed.
        """
        if not data:
            self._reset_parts(self._late_parts)
            return
        record = read_state(data)
        for path, module_name in record["libraries"].items():
            with contextlib.suppress(*([ImportError, OSError] if is_import else [])):
                importlib.import_module(module_name) if module_name else ctypes.CDLL(path)
        parts = {key: SavedPart(*fields) for key, fields in record["parts"].items()}
        initial_addresses = self._locate_targets(record["targets"])
        message = None
        if is_import:
            own_names = {key: item.part.region.name for key, item in self._contents.items()}
            message = relocate_parts(record, parts, own_names, self._roots.layout_digests)
        if not message and (name := self._find_unknown_name(parts, initial_addresses)):
            message = f"the checkpoint has {name}, which set-up has not created in the same way"
        if message:
            if self._is_strict and is_import:
                raise ProgramError(
                    f"--restart-from: {message}. Use the source's library and allocation sizes, "
                    f"or pass {Check.VARIABLES.option} to continue without any native memory"
                )
            if self._is_strict:
                raise UnsavedVariableError(f"{message}. Have set-up do the same in every process")
            self._report(f"{message}, so no native memory is restored")
            return
        self._reported_names.update(() if is_import else record["reported"])
        self._select_rows(parts)
        heap = _allocate_blocks(record)
        foreign_values = self._locate_foreign_targets(record["foreign"], record["descriptors"])
        addresses = np.concatenate(
            [initial_addresses, *(i.addresses for i in heap), np.fromiter(foreign_values, np.int64)]
        )
        handles = np.frombuffer(record["handles"], np.int64).reshape(-1, 2).tolist()
        self.handles.restored = {address: int(addresses[index]) for address, index in handles}
        for part in split_regions(heap, None):
            if saved := parts.get(part.key):
                part.is_used = np.frombuffer(saved.is_used, bool)
                write_part(part, saved, addresses, None)
        for key, content in self._contents.items():
            if saved := parts.get(key):
                write_part(content.part, saved, addresses, content)
        self._reset_parts(self._contents.keys() - parts.keys() - set(record["state"]))

    def _reset_parts(self, keys: Iterable[str]) -> None:
        for key in keys:
            if self._late_parts.get(key):
                raise RelaunchRequiredError("a step has loaded a library since the checkpoint")
            if self._contents[key].has_changed():
                self._contents[key].reset()

    def _add_late_libraries(self) -> None:
        """Take their initial content right after the load, which a restore repeats."""
        if not (libraries := self._loader.libraries[self._library_count :]):
            return
        self._library_count += len(libraries)
        self._late_libraries |= {item.path: item for item in libraries}
        roots, keys = regions.find_roots(libraries, ()), {item.key for item in self._targets}
        self._roots.stripped_names.extend(roots.stripped_names)
        self._roots.layout_digests.update(roots.layout_digests)
        self._targets += (item for item in roots.images if item.key not in keys)
        space = PointerTargets(self._targets, self._compare_blocks()[0])
        parts = list(split_regions(roots.statics + roots.objects, None))
        for part in parts:
            part.scan(space)
            self._late_parts[part.key] = bool(
                np.isin(part.pointers.values, self._loader.list_blocks()[:, 0]).any()
            )
        self._add_contents(parts)

    def _scan_roots(self) -> list[Part]:
        """Return the roots, the libraries' own blocks, and the other blocks that those reach."""
        roots = self._roots
        space = PointerTargets(self._targets)
        statics = list(split_regions(roots.statics, None))
        for part in statics:
            part.scan(space)
        is_root = np.ones(len(space.addresses), bool)
        is_root[len(is_root) - len(self._blocks) :] = self._blocks[:, 2] & 1
        handle_targets = space.find_pointers(np.frombuffer(roots.handles, np.uint8)).targets
        is_root[handle_targets[handle_targets != NO_TARGET]] = True
        others = list(split_regions(self._targets[len(roots.images) :], len(roots.images)))
        _keep_reachable(space, is_root, statics, others)
        return [part for part in statics + others if part.is_used.any()]

    def _add_contents(self, parts: list[Part]) -> None:
        contents = list(map(InitialContent, parts))
        total_bytes = 0
        for content in sorted(contents, key=lambda item: item.part.row_bytes * len(item.is_used)):
            if not (data := content.part.read()).any():
                content.copy = _ZEROS[: len(data)]
            elif (total_bytes := total_bytes + len(data)) <= COPIED_BYTES:
                content.copy = data.copy()
        for content in contents:
            self._contents[content.part.key] = content
            self._foreign_values.update(content.list_foreign_pointers())
        self._foreign_keys = {value: key for key, value in self._foreign_values.items()}

    def _compare_blocks(self) -> tuple[Mask, Words]:
        """Return whether each initial target still exists, and the blocks that are new."""
        blocks, initial = self._loader.list_blocks(), self._blocks
        _, rows, initial_rows = np.intersect1d(blocks[:, 0], initial[:, 0], True, True)
        is_same = blocks[rows, 2] == initial[initial_rows, 2]
        is_live = np.ones(sum(len(item.addresses) for item in self._targets), bool)
        root_count = len(self._roots.images) + len(self._roots.objects)
        is_live[root_count : root_count + len(initial)] = False
        is_live[root_count + initial_rows[is_same]] = True
        return is_live, np.delete(blocks, rows[is_same], 0)

    def _locate_targets(self, descriptions: list[tuple[str, int, int]]) -> Words:
        """Return this process's address for each target of a piece, or 0 if it has none."""
        own = dict(zip(_describe_regions(self._targets), self._targets, strict=True))
        return np.concatenate(
            [own[i].addresses if i in own else np.zeros(i[2], np.int64) for i in descriptions]
        )

    def _locate_foreign_targets(
        self, values: dict[str, int], descriptors: dict[int, str]
    ) -> list[int]:
        """What this process has not taken for a pointer is a number."""
        logs = OpenLogs(self._output_directory)
        if os.getpid() == self._pid:  # A replica's files are in memory, and have no path.
            logs.check_rollback()
            logs.open_descriptors(descriptors)
        streams = {key: logs.open_stream(key) for key in values if key.startswith(STREAM_PREFIX)}
        threads = {key: create_ended_thread() for key in values if key.startswith(THREAD_PREFIX)}
        own_values = self._foreign_values | streams | threads
        return [own_values.get(key, value) for key, value in values.items()]

    def _find_unknown_name(self, parts: dict[str, SavedPart], addresses: Words) -> str | None:
        for key, part in parts.items():
            targets = np.frombuffer(part.pointer_table, np.int64)[1::3]
            is_known = key in self._contents or key.startswith("new ")
            if not (
                is_known and addresses[targets[(targets >= 0) & (targets < len(addresses))]].all()
            ):
                return part.name
        return None

    def _select_rows(self, parts: dict[str, SavedPart]) -> None:
        """Have the initial parts use the blocks that existed at the checkpoint."""
        is_live, _ = self._compare_blocks()
        for key, content in self._contents.items():
            part, saved = content.part, parts.get(key)
            part.is_used = np.frombuffer(saved.is_used, bool) if saved else content.is_used
            if part.items is not None and not is_live[part.items][part.is_used].all():
                raise RelaunchRequiredError("native code has freed a block since the checkpoint")

    def _report_omitted_libraries(self) -> None:
        for names, reason in (
            (
                [item.name for item in self._loader.omitted],
                "has threads or sockets, or has or is a plug-in",
            ),
            (self._package_names, "is a package with threads or sockets"),
            (self._roots.stripped_names, "is an extension module without symbols"),
            (self._wheel_names, "is an extension module from a wheel"),
        ):
            self._report_names(names, f"checkpoints omit memory of {{}}, which {reason}. {_ADVICE}")

    def _report_late_handles(self, addresses: Words) -> None:
        """Name the globals that point to one of these blocks, which no piece has."""
        self._save_count += bool(len(addresses))
        if len(addresses) and self._save_count.bit_count() == 1:  # The search takes milliseconds.
            handles = set(map(bytes, addresses[:, None]))
            variables = walk_own_variables(None, None)
            self._report_names(
                (f"`{name}`" for name, item in variables if regions.read_handles(item) in handles),
                "checkpoints omit the native object behind {}, since it was created after step 0. "
                f"Create it in set-up. {_ADVICE}",
            )

    def _report_names(self, names: Iterable[str], text: str) -> None:
        """Each name is shown once in a rank's life with each `text`."""
        keys = {name: f"{xxhash.xxh32_hexdigest(text.encode())} {name}" for name in names}
        if new_names := [name for name, key in keys.items() if key not in self._reported_names]:
            self._reported_names.update(keys.values())
            self._report(text.format(format_names(new_names)))


def _find_module_name(library: SharedObject) -> str | None:
    modules = list(sys.modules.items()) if is_extension(library) else []
    paths = ((name, getattr(item, "__dict__", {}).get("__file__")) for name, item in modules)
    return next((name for name, path in paths if path == library.path), None)


def _keep_reachable(
    space: PointerTargets, is_root: Mask, roots: list[Part], parts: list[Part]
) -> Mask:
    """Scan `parts`, and restrict them to the targets that `is_root` or scanned `roots` reach."""
    is_root, sources, targets = is_root.copy(), [np.zeros(0, np.int64)], [np.zeros(0, np.int64)]
    for part in roots:
        is_root[part.pointers.targets[part.pointers.targets != NO_TARGET]] = True
    for part in parts:
        part.scan(space)
        if part.items is not None and len(part.pointers.offsets):
            pointers = part.pointers.select(part.pointers.targets != NO_TARGET)
            sources.append(part.items.start + pointers.offsets // part.row_bytes)
            targets.append(pointers.targets)
    is_reached = find_reachable(is_root, np.concatenate(sources), np.concatenate(targets))
    for part in parts:
        part.restrict(is_reached[part.items])
    return is_reached


def _allocate_blocks(record: dict[str, Any]) -> list[MemoryRegion]:
    """Create the new blocks of a piece. One that nothing reaches has the alignment 0."""
    alignments, heap = iter(record["alignments"]), []
    for key, byte_count, count in record["heap"]:
        addresses = []
        for alignment in itertools.islice(alignments, count):
            addresses.append(alignment and create_block(alignment, byte_count))
            if alignment and not addresses[-1]:
                raise MemoryError(f"cannot allocate {byte_count} bytes for a native library")
        heap.append(MemoryRegion(key, HEAP_NAME, np.array(addresses, np.int64), byte_count))
    return heap


def _describe_regions(items: Iterable[MemoryRegion]) -> list[tuple[str, int, int]]:
    return [(item.key, item.byte_count, len(item.addresses)) for item in items]


def _is_inside(part: Part, ranges: list[tuple[int, int]]) -> bool:
    address = int(part.addresses[0])
    return not part.is_packed and any(
        0 <= address - start <= size - part.row_bytes for start, size in ranges
    )
