"""The first process of a rank whose released image is in the import directory."""

import mmap
import os
import resource
import shutil
import signal
import sys
from pathlib import Path
from typing import NoReturn

import msgspec

from tideover.filesystem.settings import IMPORT_DIRECTORY, OUTPUT_DIRECTORY
from tideover.forwarding.build import BRIDGE_NAME, RESTORER_NAME, build_libraries
from tideover.forwarding.files import restore_scratch_files
from tideover.forwarding.format import ImageRefusedError, ProcessImage, read_index
from tideover.forwarding.objects import plan_objects
from tideover.forwarding.process import plan_process
from tideover.forwarding.requirements import check_node, find_dlopen
from tideover.forwarding.script import Script
from tideover.sandbox.settings import RUNTIME_DIRECTORY


def run_rank(command: list[str]) -> None:
    """Become the rank's released process. `command` is that of the model."""
    rank = os.environ["TIDEOVER_MPI_RANK"]
    directory = Path(IMPORT_DIRECTORY, rank)
    with (directory / "image").open("rb") as file:
        index = read_index(memoryview(mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)))
    if index.process:
        # Later images then hold the libraries, as they hold the MPI client.
        libraries = shutil.copytree(
            build_libraries(), Path(RUNTIME_DIRECTORY, f"forwarding-{rank}")
        )
        _restore_process(index.process, directory, libraries)
    shutil.rmtree(directory)
    if not index.is_final:
        os.execvp(command[0], command)


def _restore_process(image: ProcessImage, directory: Path, libraries: Path) -> NoReturn:
    state, script = image.kernel_state, Script()
    check_node(image)
    os.chdir(OUTPUT_DIRECTORY)
    restore_scratch_files(image)
    values = msgspec.msgpack.decode((directory / "variables").read_bytes(), type=list[bytes])
    plan_process(script, image, bytes(directory / "image"), values)
    shutil.rmtree(directory)
    # dlopen returns into the client's pause, which restores the registers and the signal mask.
    call = find_dlopen(image), script.add_data(bytes(libraries / BRIDGE_NAME)), os.RTLD_NOW
    script.install(plan_objects(script, image.server_state), state.stack_pointer, *call)
    os.umask(state.umask)
    hard_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
    resource.setrlimit(resource.RLIMIT_STACK, (state.stack_limit, hard_limit))
    signal.pthread_sigmask(signal.SIG_SETMASK, signal.valid_signals())
    # The exec only sets /proc/self/exe and the stack's room. An audit library is the first to run.
    # With rseq the kernel would write to the thread's memory, which the restorer unmaps.
    variables = {
        "LD_AUDIT": str(libraries / RESTORER_NAME),
        "GLIBC_TUNABLES": "glibc.pthread.rseq=0",
    }
    code = (item for item in image.mappings if item.start <= state.memory_bounds[0] < item.end)
    executable = next((item.file.path for item in code if item.file), os.fsencode(sys.executable))
    os.execve(executable, [executable], variables)


if __name__ == "__main__":
    try:
        run_rank(sys.argv[1:])
    except (ImageRefusedError, OSError) as error:
        sys.exit(f"tideover: cannot restore a released process image: {error}")
