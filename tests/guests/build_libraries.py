"""Compiles one library under QEMU's user mode: `build_libraries.py NAME HOST_PYTHON`.

That is several times faster than a guest, but cannot execute an emulated child. So numba runs in
this process, and the host's Zig compiles and links for the emulated architecture.
"""

import sys


def main(name, host_python):
    sys.executable = host_python
    from tideover.mpi.interface.build import build_libraries
    from tideover.native import build

    if name == "client":
        build_libraries()
    elif not (path := build.get_library_path(build.LIBRARIES[name])).exists():
        from tideover.native.compiler import compile_library

        compile_library(build.LIBRARIES[name], path)


main(*sys.argv[1:])
