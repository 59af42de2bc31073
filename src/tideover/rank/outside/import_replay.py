"""Records each import of the program's modules after step 0, and replays it before a restore.

Such an import is a part of its step, so its values and effects come from the checkpoint. The replay
only provides what no checkpoint can hold, such as classes and functions. It gets the messages and
the settings that the import had, so that it takes the same path.
"""

import contextlib
import importlib
import os
import shutil
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import xxhash

from tideover.errors import ProgramError
from tideover.output.scanner import list_tree
from tideover.rank.bootstrap_log import LogReader
from tideover.rank.failures import UnsavedVariableError, describe_failure
from tideover.rank.global_generators import restore_global_generators, save_global_generators
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.outside.dependencies import compute_import_digest, list_import_inputs
from tideover.rank.outside.factorizations import record_factorizations
from tideover.rank.outside.late_imports import IMPORT_OBSERVER
from tideover.rank.outside.search import is_own_module
from tideover.rank.outside.variables import OutsideVariables
from tideover.rank.process_attributes import ProcessAttributes


class ImportRecord(msgspec.Struct):
    """An outermost import, and its inputs.

    Attributes:
        root_name: The module that the step imported.
        context: From `OutsideVariables.save_import_context`.
        module_names: The modules that the import added. They lack `root_name` if it failed.
        created_paths: What the import created in the output directory.
        object_digests: From `LateVariables`.
    """

    root_name: str
    step: int
    context: bytes
    process: bytes
    global_generators: bytes
    receive_log: bytearray = msgspec.field(default_factory=bytearray)
    communicator_contexts: list[int] = []
    module_names: list[str] = []
    source_digest: int = 0
    input_digest: int = 0
    created_paths: list[bytes] = []
    object_digests: dict[str, int] = {}


class LateImports:
    """Create this after step 0."""

    def __init__(
        self,
        variables: OutsideVariables,
        endpoint: MpiEndpoint,
        process: ProcessAttributes,
        output_directory: Path,
        state: object,
    ) -> None:
        self._variables, self._endpoint, self._process = variables, endpoint, process
        self._output_directory, self._state = output_directory, state
        self._records: list[ImportRecord] = []
        self._is_importing = self._is_blocking = False
        IMPORT_OBSERVER.set_callback(self._observe_import)

    def save(self) -> bytes:
        """Return the records for a piece's header."""
        return msgspec.msgpack.encode(self._records) if self._records else b""

    def list_missing_imports(self, data: bytes) -> list[ImportRecord]:
        """Return the records in `data`, from `save`, that this process has yet to replay."""
        records = msgspec.msgpack.decode(data, type=list[ImportRecord]) if data else []
        saved_imports = [(record.root_name, record.step) for record in records]
        for index, record in enumerate(self._records):
            if saved_imports[index : index + 1] != [(record.root_name, record.step)]:
                raise RelaunchRequiredError(
                    f"step {record.step} has imported {record.root_name} since the checkpoint"
                )
        return records[len(self._records) :]

    def replay(
        self,
        records: list[ImportRecord],
        variables: memoryview,
        load_state: Callable[[], None],
        *,
        is_restart: bool,
    ) -> None:
        """Repeat the imports. The caller must then restore the files, the state and the variables.

        `variables` is the piece's section. `is_restart`: the piece is from another job.
        """
        late_variables = self._variables.late_variables
        with self._block_imports():
            load_state()
        for record in records:
            with self._block_imports():
                self._variables.restore_import_context(record.context, variables)
            step_objects = self._variables.list_step_objects()
            try:
                self._replay_import(record)
            except Exception as error:
                if not (is_restart and isinstance(error, ImportError)):
                    raise ProgramError(
                        f"step {record.step} imported {record.root_name}, and that import failed "
                        f"when a restore repeated it. Import it before job.run\n"
                        f"{describe_failure(error)}"
                    ) from None
            names = self._variables.add_late_modules(record.module_names, step_objects)
            source_digest = _compute_source_digest(names)
            input_digest = compute_import_digest(names, self._state, self._output_directory)
            has_other_inputs = is_restart and record.input_digest not in (0, input_digest)
            if has_other_inputs or source_digest != record.source_digest:
                late_variables.keep_new_values()
            elif name := late_variables.find_different_object(record.object_digests):
                raise UnsavedVariableError(
                    f"step {record.step} imported {record.root_name}, which computes {name} from "
                    "values that change. No checkpoint can hold that object. Import the module "
                    "before job.run, or keep the object's data in the state"
                )
            elif is_restart and self._variables.has_state_object(
                list_import_inputs(names, self._state)
            ):
                late_variables.keep_saved_values()
            record.source_digest = source_digest
            record.input_digest = input_digest if is_restart else record.input_digest
            record.object_digests = late_variables.object_digests
            self._records.append(record)

    def _replay_import(self, record: ImportRecord) -> None:
        endpoint = self._endpoint
        self._process.restore(record.process)
        restore_global_generators(record.global_generators)
        for relative_path in record.created_paths:
            path = self._output_directory / os.fsdecode(relative_path)
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path, ignore_errors=True)
            else:
                path.unlink(missing_ok=True)
        self._is_importing = True
        endpoint.start_replay(LogReader(memoryview(record.receive_log)).read_into)
        endpoint.begin_step(record.step)
        endpoint.creations.use_context_log(record.communicator_contexts)
        try:
            has_failed = record.root_name not in record.module_names
            with contextlib.suppress(*[Exception] * has_failed):
                importlib.import_module(record.root_name)
            for name in record.module_names:
                importlib.import_module(name)
        finally:
            self._is_importing = False
            endpoint.creations.use_context_log(None)
            endpoint.stop_replay()
        endpoint.end_step()

    @contextlib.contextmanager
    def _block_imports(self) -> Iterator[None]:
        """End the block at a value that needs a class of a module that is not replayed yet."""
        self._is_blocking = True
        try:
            with contextlib.suppress(ImportError, ProgramError):
                yield
        finally:
            self._is_blocking = False

    @contextlib.contextmanager
    def _observe_import(self, name: str) -> Iterator[None]:
        late_variables = self._variables.late_variables
        is_new = name in sys.modules and is_own_module(name) and not late_variables.has_module(name)
        if is_new and self._is_blocking:
            raise ImportError(name)
        is_recorded = is_new and not self._is_importing
        with self._record_import(name) if is_recorded else contextlib.nullcontext():
            yield
        record_factorizations()

    @contextlib.contextmanager
    def _record_import(self, root_name: str) -> Iterator[None]:
        late_variables, process = self._variables.late_variables, b""
        with contextlib.suppress(ProgramError):  # The step may still undo an unsavable setting.
            process = self._process.save()
        context = self._variables.save_import_context()
        step_objects = self._variables.list_step_objects()
        record = ImportRecord(
            root_name, self._endpoint.step, context, process, save_global_generators()
        )
        existing_paths, existing_names = list_tree(self._output_directory), set(sys.modules)
        is_main_thread = threading.current_thread() is threading.main_thread()
        self._is_importing = True
        self._endpoint.creations.use_context_log(record.communicator_contexts)
        try:
            with (
                self._endpoint.record_calls(record.receive_log.extend)
                if is_main_thread
                else contextlib.nullcontext()
            ):
                yield
            existing_names.remove(root_name)
        finally:
            self._is_importing = False
            self._endpoint.creations.use_context_log(None)
            new_names = [name for name in sys.modules.copy() if name not in existing_names]
            # A namespace package has no top level, so nothing has observed its import.
            new_names += (name for name in existing_names if root_name.startswith(f"{name}."))
            record.module_names = self._variables.add_late_modules(new_names, step_objects)
            if record.module_names:
                paths = list_tree(self._output_directory).keys() - existing_paths
                record.created_paths = sorted(map(os.fsencode, paths))
                record.source_digest = _compute_source_digest(record.module_names)
                record.input_digest = compute_import_digest(
                    record.module_names, self._state, self._output_directory
                )
                record.object_digests = late_variables.object_digests
                self._records.append(record)


def _compute_source_digest(module_names: list[str]) -> int:
    hasher = xxhash.xxh3_64()
    for name in module_names:
        if path := vars(sys.modules[name]).get("__file__"):
            hasher.update(Path(path).read_bytes())
    return hasher.intdigest()
