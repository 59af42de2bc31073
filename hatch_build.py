"""Compiles the engine and the MPI client into the wheel, so that a node compiles nothing."""

import compileall
import platform
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class LibraryBuildHook(BuildHookInterface):
    def initialize(self, version, build_data):
        source_directory = Path(self.root, "src")
        sys.path.insert(0, str(source_directory))
        from tideover.forwarding.build import build_libraries as build_forwarding_libraries
        from tideover.mpi.interface.build import build_libraries as build_mpi_libraries
        from tideover.native.build import LIBRARIES, build_libraries, build_library

        if version == "editable":  # Otherwise the first job would wait for the compilers.
            build_libraries()
            build_mpi_libraries()
            build_forwarding_libraries()
            # With PYTHONDONTWRITEBYTECODE, each process of each job would compile the package.
            compileall.compile_dir(source_directory, quiet=1)
            return
        native_paths = map(build_library, LIBRARIES.values())
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-linux_{platform.machine()}"
        for path in (*native_paths, build_mpi_libraries(), build_forwarding_libraries()):
            if path.exists():
                build_data["force_include"][str(path)] = str(path.relative_to(source_directory))
