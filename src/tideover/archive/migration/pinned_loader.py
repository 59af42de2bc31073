"""Restores the variables outside the state with the pinned commit's loaders, inside a new rank.

Those modules are imported as `tideover.pinned`, from sources that `migrate` stores with the job.
"""

import functools
import importlib
import re
import sys
import types
import zlib
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from pathlib import Path
from typing import Any

import msgspec

from tideover.support.console import print_message

SOURCES_NAME, VARIABLES_NAME, HEADER_NAME = "sources", "{rank}/variables", "{rank}/header"
_PACKAGE = "tideover.pinned"
_SOURCE_PATTERNS = ("*.py", "rank/**/*.py", "output/**/*.py", "store/*.py")
_PACKAGE_NAME = re.compile(r'(from |")tideover\.(?!examples|veros|comm\.|mpi\."|")')
# They need the earlier engine. A converted piece refers to none of their objects.
_REPLACED_MODULE = re.compile(
    r"(mpi|native|transport)\..*|rank\.(messages|libraries\.(handles|loader|native_memory))"
)


def encode_sources(directory: Path) -> bytes:
    """Return the modules of the package in `directory`, which import each other as `_PACKAGE`."""
    paths = sorted(path for pattern in _SOURCE_PATTERNS for path in directory.glob(pattern))
    sources = {}
    for path in paths:
        name = ".".join(path.relative_to(directory).with_suffix("").parts)
        sources[name] = _PACKAGE_NAME.sub(rf"\1{_PACKAGE}.", path.read_text())
        if name.startswith("rank.outside."):  # MPI's objects were the runtime's, so none is walked.
            sources[name] = re.sub(r'"tideover"(?=[,)])', '"tideover", "mpi4py"', sources[name])
    return zlib.compress(msgspec.msgpack.encode(sources))


class _SourceImporter:
    """The finder and the loader of `_PACKAGE`."""

    def __init__(self, data: bytes) -> None:
        self._sources = msgspec.msgpack.decode(zlib.decompress(data), type=dict[str, str])

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        is_own = f"{name}.".startswith(f"{_PACKAGE}.")
        return ModuleSpec(name, self, is_package=True) if is_own else None  # type: ignore[arg-type]

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: types.ModuleType) -> None:
        name, namespace = module.__name__.removeprefix(f"{_PACKAGE}."), vars(module)

        @functools.cache
        def create_class(class_name: str) -> type:
            if class_name.startswith("__"):
                raise AttributeError(class_name)
            attributes = {"__module__": module.__name__, "current": None, "Create": None}
            return type(class_name, (Exception,), attributes)

        if _REPLACED_MODULE.fullmatch(name):
            namespace["__getattr__"] = create_class
        elif source := self._sources.get(name) or self._sources.get(f"{name}.__init__"):
            module.__file__ = f"/tideover/pinned/tideover/{name.replace('.', '/')}.py"
            exec(compile(source, module.__file__, "exec", dont_inherit=True), namespace)


def _import_name(module_name: str, name: str) -> Any:
    return getattr(importlib.import_module(f"{_PACKAGE}.{module_name}"), name)


class PinnedLoader:
    """Makes the calls that a released rank made, in their order. Create it before the program."""

    def __init__(self, directory: Path, rank: int, output_directory: str, job_id: str) -> None:
        sys.meta_path.insert(0, _SourceImporter((directory / SOURCES_NAME).read_bytes()))
        self._output_directory = output_directory
        self._variables_path = directory / VARIABLES_NAME.format(rank=rank)
        self._header: Any = msgspec.msgpack.decode(
            (directory / HEADER_NAME.format(rank=rank)).read_bytes(),
            type=_import_name("rank.piece", "PieceHeader"),
        )
        self._variables_class = _import_name("rank.outside.variables", "OutsideVariables")
        self._codec: Any = importlib.import_module(f"{_PACKAGE}.rank.state.codec")
        _import_name("output_paths", "set_output_directory")(output_directory)
        specification = types.SimpleNamespace(
            job_id=job_id,
            staging_directory=output_directory,
            output_directory=output_directory,
            ignored_files=(),
            ignored_checks=(),
        )
        open_inputs_class = _import_name("rank.files.offsets.open_inputs", "OpenInputs")
        self._open_inputs = open_inputs_class(specification, sys.argv[2:])
        self._exit_handlers = _import_name("rank.exit_handlers", "ExitHandlers")()
        self._process = _import_name("rank.process_attributes", "ProcessAttributes")(
            output_directory
        )
        _import_name("rank.outside.setup_paths", "setup_paths").start(output_directory)
        self._origins = self._codec.StateOrigins()
        self._variables: Any = None

    def finish_setup(self, advance: Callable[[Any, int], object], state: object) -> None:
        """Call before step 0."""
        self._open_inputs.start(advance, state)
        self._codec.record_origins(state, self._origins)

    def finish_first_step(self, advance: Callable[[Any, int], object], state: object) -> None:
        """Call after step 0."""
        self._open_inputs.finish_setup()
        self._codec.record_origins(state, self._origins)
        self._process.finish_setup()
        self._exit_handlers.start_steps()
        self._variables = self._variables_class(
            advance,
            state,
            self._origins,
            Path(self._output_directory),
            print_message,
            is_strict=True,
        )

    def restore(self, state: object, data: memoryview, *, is_import: bool) -> None:
        """Load the encoded state `data`, and all else that the piece has of the process."""
        header = self._header

        def load_state() -> None:
            self._codec.restore_state(state, data, self._origins, header.identities)

        self._origins.constants.restored_values.clear()
        refuse_dropped_objects = _import_name("rank.state.changes", "refuse_dropped_objects")
        with refuse_dropped_objects(state, self._origins, header.signatures * is_import):
            load_state()
        self._process.restore(header.process)
        section = memoryview(self._variables_path.read_bytes())
        self._variables.restore(
            section, load_state, is_import=is_import, identities=header.variable_identities
        )
        self._origins.constants.restored_values.clear()
        self._process.restore_streams(header.process)
        self._open_inputs.restore(header.open_inputs, is_import=is_import)

    def end_step(self, step: int) -> None:
        """Raise an exception if the step has needed a value that the piece lacks."""
        if self._variables is not None:
            self._variables.end_step(step)

    def finish_steps(self) -> None:
        """Drop the references to the program's objects."""
        if self._variables is not None:
            self._variables.release_program()
        self._open_inputs.release_program()
        self._exit_handlers.finish_steps()
        self._variables = self._origins = None
