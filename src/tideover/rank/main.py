"""The entry point of a rank process: runs the user's program as `python` would."""

import atexit
import builtins
import ctypes
import faulthandler
import functools
import os
import runpy
import socket
import sys
import threading
import types
from pathlib import Path
from typing import NoReturn

from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.output.background_writers import wait_for_daemon_workers
from tideover.output.directory import OutputDirectory
from tideover.output.write_errors import flush_c_streams, report_finalizer_errors
from tideover.rank.agent_link import AgentLink
from tideover.rank.files.offsets.open_inputs import OpenInputs
from tideover.rank.files.watch import FileWatch
from tideover.rank.global_generators import add_library_generators, seed_default_generators
from tideover.rank.job import set_current_job
from tideover.rank.libraries.loader import LibraryLoader
from tideover.rank.libraries.native_mpi import refuse_native_mpi
from tideover.rank.messages import RankSpecification
from tideover.rank.numba_cache import isolate_numba_cache
from tideover.rank.outside.setup_paths import setup_paths
from tideover.rank.outside.worker_processes import connect_worker_processes
from tideover.rank.protected_job import ProtectedJob
from tideover.rank.recent_children import recent_children
from tideover.rank.shared_words import EXIT_BALANCE, HAS_EXIT_BALANCE, PROCESS_ID, SharedWords
from tideover.rank.stack_dumps import install_stack_dumps
from tideover.rank.standard_output import StepMarker
from tideover.rank.stepper import Stepper
from tideover.rank.variables import is_program_module
from tideover.rank.verification import DIRECTORY_VARIABLE


def run_rank(
    specification: RankSpecification,
    descriptors: list[int],
    file_monitor: socket.socket,
    target: str,
    is_module: bool,
    arguments: tuple[str, ...],
) -> NoReturn:
    """Run the script or module `target` in a process that was just forked."""
    channel, words_descriptor, stdout_descriptor, log_descriptor = descriptors
    faulthandler.enable()
    seed_default_generators(specification.seed, specification.rank)
    words = SharedWords(words_descriptor, specification.group_size)
    os.close(words_descriptor)
    output = OutputDirectory(Path(specification.output_directory))
    rank_words = words.ranks[specification.rank % specification.group_size]
    rank_words[PROCESS_ID] = os.getpid()
    recent_children.start_rank(words)
    install_stack_dumps(rank_words)
    marker = StepMarker(stdout_descriptor)
    link = AgentLink(specification, socket.socket(fileno=channel), rank_words, output, marker)
    files = FileWatch(file_monitor, specification)
    stepper = Stepper(
        specification, link, output, marker, files, OpenInputs(specification, arguments)
    )
    stepper.group_words = words.ranks
    job = _get_job_class()(link, stepper, words.limit)
    set_current_job(job)
    atexit.register(_end_last_step, job, link)
    main_module = sys.modules["__main__"] = types.ModuleType("__main__")
    vars(main_module)["__builtins__"] = builtins
    atexit.register(_keep_files, job, files)
    atexit.register(_release_globals, main_module)
    _report_write_errors(job, output)
    try:
        if not is_module or is_program_module(target):  # Not the driver of a compiled model.
            LibraryLoader(add_library_generators)
            setup_paths.start(str(output.path))
            connect_worker_processes()
            _check_immediate_exit(job, link)
        isolate_numba_cache(output.path.parent / ".numba")
        stepper.environment.start()
        job.start_setup(log_descriptor)
        files.lookups.start()
        _run_program(main_module, target, is_module, arguments)
        wait_for_daemon_workers()
        recent_children.wait_for_signal()
        files.raise_violation()
        refuse_native_mpi(specification.rank_count)
        stepper.collect_child_searches()
        if not job.has_returned:
            raise ProgramError(
                "the program ended without calling job.run. Every rank must pass the body of its "
                "time loop to tideover.init().run(advance, state, step_count); see docs/porting.md"
            )
    except BaseException as error:
        job.fail(error)
    # Finalise the interpreter here, so that open files are flushed as at any exit. Returning
    # would unwind into the frames of the fork server.
    ctypes.pythonapi.Py_Exit(0)
    os._exit(0)


def _get_job_class() -> type[ProtectedJob]:
    if DIRECTORY_VARIABLE not in os.environ:
        return ProtectedJob
    from tideover.rank.verification.job import VerifiedJob

    return VerifiedJob


def _report_write_errors(job: ProtectedJob, output: OutputDirectory) -> None:
    """Python would ignore the errors of finalisers and of exit handlers, and exit with code 0."""
    rank_pid = os.getpid()

    def fail(error: Exception) -> None:
        try:
            if os.getpid() == rank_pid:
                job.fail(error)
            print_message(str(error))
        finally:
            os._exit(1)

    def flush_files() -> None:
        try:
            output.flush_open_files()
            flush_c_streams()
        except (OSError, ProgramError) as error:
            fail(error)

    report_finalizer_errors(fail)
    atexit.register(flush_files)


def _run_program(
    main_module: types.ModuleType, target: str, is_module: bool, arguments: tuple[str, ...]
) -> None:
    sys.argv = [target, *arguments]
    sys.path.insert(0, os.getcwd() if is_module else str(Path(target).resolve().parent))
    try:
        if is_module:
            # This implements `python -m`. The public functions use a temporary module.
            runpy._run_module_as_main(target)  # type: ignore[attr-defined]
        else:
            main_module.__file__ = target
            code = compile(Path(target).read_bytes(), target, "exec", dont_inherit=True)
            exec(code, vars(main_module))
    except SystemExit as error:
        if error.code not in (None, 0):
            raise


def _release_globals(main_module: types.ModuleType) -> None:
    """Delete the program's variables, newest first, so that its open files close in order.

    Left to finalisation, a file could lose its descriptor, or its class's module, before its flush.
    """
    namespace = vars(main_module)
    for name in reversed(list(namespace)):
        is_code = type(namespace.get(name)) in (types.ModuleType, types.FunctionType, type)
        if not is_code and not name.startswith("__"):
            namespace.pop(name, None)


def _keep_files(job: ProtectedJob, files: FileWatch) -> None:
    """Runs after the program's exit handlers, and after its files are closed."""
    try:
        files.keep_files()
    except (OSError, ProgramError) as error:
        job.fail(error)


def _check_immediate_exit(job: ProtectedJob, link: AgentLink) -> None:
    """`os._exit` runs no exit handler."""
    exit_process = os._exit

    @functools.wraps(exit_process)
    def exit_after_check(status: int) -> NoReturn:
        if status == 0 and job.has_returned and threading.get_native_id() == link.words[PROCESS_ID]:
            _end_last_step(job, link)
        exit_process(status)

    vars(os).update(_exit=exit_after_check)
    # A signal handler could raise in the wrapper, and a worker would return into the step loop.
    os.register_at_fork(after_in_child=lambda: vars(os).update(_exit=exit_process))


def _end_last_step(job: ProtectedJob, link: AgentLink) -> None:
    """Check the code after `job.run`. Only the job's balance shows a message that is in flight."""
    if os.getpid() != link.words[PROCESS_ID]:
        return
    try:
        link.endpoint.end_step()
    except ProgramError as error:
        job.fail(error)
    link.words[EXIT_BALANCE], link.words[HAS_EXIT_BALANCE] = link.endpoint.message_balance, 1
