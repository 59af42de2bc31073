"""Tells whether a thread or a process of the program is at work, or waits for work."""

import contextlib
import dis
import enum
import inspect
import itertools
import os
import re
import sys
import threading
import traceback
import types
from pathlib import Path

import psutil

from tideover.output.thread_references import describe_thread_state, is_own_code, writes_on_request

# A thread whose innermost frame has one of these names waits for work.
_IDLE_FUNCTIONS = {
    ("threading", "wait"),
    ("selectors", "select"),
    ("concurrent.futures.thread", "_worker"),
    ("multiprocessing.connection", "_recv"),
}
# A thread with one of these on its stack waits for the end of a child process or a pool's task.
_TASK_WAIT_FUNCTIONS = {
    ("concurrent.futures._base", "as_completed"),
    ("concurrent.futures._base", "exception"),
    ("concurrent.futures._base", "result"),
    ("concurrent.futures._base", "wait"),
    ("concurrent.futures.process", "shutdown"),
    ("concurrent.futures.thread", "shutdown"),
    ("multiprocessing.pool", "join"),
    ("multiprocessing.pool", "wait"),
    ("subprocess", "communicate"),
}
# The kernel functions in which a thread waits for input.
_INPUT_CHANNELS = re.compile("pipe_(read|wait)|poll|select|unix_|accept|sk_wait|sig|pause")
_QUEUE_METHODS = frozenset(("get", "get_nowait", "pop", "popleft", "recv"))
_POLLING_NAMES = frozenset(("Empty", "clear", "get_nowait", "pop", "popitem", "popleft"))
# A library's thread may write output if its running code uses a name with one of these prefixes.
_WRITER_PREFIXES = ("write", "save", "dump", "to_", "tofile", "Dataset", "File", "task_done")
_HEARTBEAT_MODULES = frozenset(("datetime", "psutil", "resource", "sys", "time"))


class Activity(enum.Enum):
    """`AWAITING_ITEM` is `IDLE` on a queue or an event. `READING` is any other wait for input.

    `AWAITING_TASK` is a wait for the result of a child process or of a pool, and is not idle.
    """

    IDLE = enum.auto()
    AWAITING_ITEM = enum.auto()
    AWAITING_TASK = enum.auto()
    READING = enum.auto()
    SLEEPING = enum.auto()
    BUSY = enum.auto()

    @property
    def is_idle(self) -> bool:
        return self in (Activity.IDLE, Activity.AWAITING_ITEM)


def get_activity(thread: threading.Thread) -> Activity:
    """Return what another thread of this process does now."""
    if getattr(thread, "pending_work_items", None):  # The manager of a ProcessPoolExecutor.
        return Activity.BUSY
    # A thread that was just woken still has its waiting frame, but the kernel shows it as running.
    try:
        channel = Path(f"/proc/self/task/{thread.native_id}/wchan").read_text()
        is_blocked = psutil.Process(thread.native_id).status() == psutil.STATUS_SLEEPING
    except (OSError, psutil.NoSuchProcess):
        return Activity.IDLE
    if (frame := _get_frame(thread)) is None:
        return Activity.IDLE
    if not is_blocked:
        return Activity.BUSY
    if (function := (frame.f_globals.get("__name__"), frame.f_code.co_name)) in _IDLE_FUNCTIONS:
        if _waits_for_task(frame):
            return Activity.AWAITING_TASK
        return Activity.IDLE if function[0] == "selectors" else Activity.AWAITING_ITEM
    if "futex" in channel:
        return Activity.AWAITING_ITEM if _waits_for_item(thread, frame) else Activity.BUSY
    if _INPUT_CHANNELS.search(channel):
        return Activity.AWAITING_TASK if _waits_for_task(frame) else Activity.READING
    return Activity.SLEEPING if "nanosleep" in channel else Activity.BUSY


def runs_own_code(thread: threading.Thread) -> bool:
    """Return whether the thread's stack has a function that is no library's."""
    return any(is_own_code(frame.f_code) for frame in _list_examined_frames(thread))


def is_in_timer_loop(thread: threading.Thread) -> bool:
    """Return whether a function on the thread's stack is in a loop, and none takes items."""
    frames = _list_examined_frames(thread)
    return all(_QUEUE_METHODS.isdisjoint(frame.f_code.co_names) for frame in frames) and any(
        "BACKWARD" in item.opname and item.argval <= frame.f_lasti < item.offset
        for frame in frames
        for item in dis.get_instructions(frame.f_code)
    )


def is_in_endless_loop(thread: threading.Thread) -> bool:
    """Return whether the thread is in a timer loop of a function that only prints or never ends."""
    return is_in_timer_loop(thread) and not all(
        any(item.opname.startswith("RETURN_") for item in dis.get_instructions(frame.f_code))
        and not _only_prints(frame)
        for frame in _list_examined_frames(thread)
    )


def _only_prints(frame: types.FrameType) -> bool:
    """A heartbeat such as `while is_running: print(...)` loses no output when it is not awaited."""
    names, constants = frame.f_code.co_names, frame.f_code.co_consts
    has_file_argument = any(type(item) is tuple and "file" in item for item in constants)
    may_write = has_file_argument or any(
        name.startswith((*_WRITER_PREFIXES, "open"))
        or type(frame.f_globals.get(name)) is types.FunctionType
        for name in names
    )
    modules = filter(inspect.ismodule, map(frame.f_globals.get, names))
    may_write |= any(module.__name__ not in _HEARTBEAT_MODULES for module in modules)
    is_finite = any(item.opname == "FOR_ITER" for item in dis.get_instructions(frame.f_code))
    return "print" in names and not (may_write or is_finite)


def polls_for_items(thread: threading.Thread) -> bool:
    """Return whether the thread runs the program's code, and takes items without blocking."""
    frames = _list_examined_frames(thread)
    uses = {use for frame in frames for use in _list_attributes(frame.f_code)}
    callee_uses = {use for frame in frames for use in _list_callee_attributes(frame)}
    sources = {owner for owner, name in uses | callee_uses if name in ("get", "get_nowait")}
    # A monitor that keeps a window of samples fills it too.
    owners = {owner for owner, name in uses if name in _POLLING_NAMES}
    owners |= {owner for owner, name in uses if name in ("empty", "qsize")} & sources
    owners -= {owner for owner, name in uses if name in ("append", "appendleft", "insert")}
    return thread is not threading.current_thread() and bool(owners) and runs_own_code(thread)


def polls_for_requests(thread: threading.Thread, directory: Path) -> bool:
    """Return whether the thread may write below `directory` when a step has set a variable."""
    if thread is threading.current_thread() or get_activity(thread).is_idle:
        return False
    return writes_on_request(_list_examined_frames(thread), directory)


def describe_sleeping_thread(thread: threading.Thread) -> list[object] | None:
    """Return the result of `describe_thread_state`, or None unless the thread sleeps."""
    frames = _list_examined_frames(thread)
    if get_activity(thread) is not Activity.SLEEPING:
        return None
    is_own = all(is_own_code(frame.f_code) for frame in frames)
    return describe_thread_state(frames) if is_own else None


def has_writing_code(thread: threading.Thread) -> bool:
    """Return whether a function on the thread's stack calls something like `write`."""
    names = (name for frame in _list_examined_frames(thread) for name in frame.f_code.co_names)
    return any(name.startswith(_WRITER_PREFIXES) for name in names)


def get_process_activity(pid: int) -> Activity:
    """A process that waits for a child or for the file monitor is `BUSY`."""
    with contextlib.suppress(psutil.Error, OSError):
        channel = Path(f"/proc/{pid}/wchan").read_text()
        if "futex" in channel or _INPUT_CHANNELS.search(channel):
            return Activity.AWAITING_ITEM
        if psutil.Process(pid).status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_STOPPED):
            return Activity.SLEEPING if "nanosleep" in channel else Activity.BUSY
    return Activity.IDLE


def get_own_process_activity() -> Activity:
    """Like `get_process_activity`, with the main thread's stack. Call in another thread."""
    if (frame := _get_frame(threading.main_thread())) is None:
        return Activity.IDLE
    offset, activity = frame.f_lasti, get_process_activity(os.getpid())
    if _get_frame(threading.main_thread()) is not frame or frame.f_lasti != offset:
        return Activity.BUSY
    is_waiting = activity is Activity.AWAITING_ITEM and _waits_for_task(frame)
    return Activity.AWAITING_TASK if is_waiting else activity


def _waits_for_task(innermost_frame: types.FrameType) -> bool:
    return any(
        (frame.f_globals.get("__name__"), frame.f_code.co_name) in _TASK_WAIT_FUNCTIONS
        for frame, _ in traceback.walk_stack(innermost_frame)
    )


def _waits_for_item(thread: threading.Thread, frame: types.FrameType) -> bool:
    """`SimpleQueue.get` has no frame. Unlike a wait for the GIL, its futex(2) has no timeout."""
    with contextlib.suppress(OSError):
        arguments = Path(f"/proc/self/task/{thread.native_id}/syscall").read_text().split()
        return arguments[4:5] == ["0x0"] and "get" in frame.f_code.co_names
    return False


def _list_attributes(code: types.CodeType) -> list[tuple[str, str]]:
    """Return each name with the operand before it, also in comprehensions."""
    pairs = itertools.pairwise(dis.get_instructions(code))
    uses = [(str(owner.argval), item.argval) for owner, item in pairs if item.opcode in dis.hasname]
    children = (item for item in code.co_consts if isinstance(item, types.CodeType))
    return [*uses, *(use for child in children for use in _list_attributes(child))]


def _list_callee_attributes(frame: types.FrameType) -> list[tuple[str, str]]:
    """Like `_list_attributes`, for the module's functions and the methods that `frame` names."""
    owner, uses = frame.f_locals.get("self"), []
    for name in frame.f_code.co_names:
        callee = inspect.getattr_static(owner, name, frame.f_globals.get(name))
        if type(callee) is types.FunctionType:
            uses += _list_attributes(callee.__code__)
    return uses


def _get_frame(thread: threading.Thread) -> types.FrameType | None:
    return sys._current_frames().get(thread.ident or 0)


def _list_examined_frames(thread: threading.Thread) -> list[types.FrameType]:
    innermost_frame, frames = _get_frame(thread), []
    for frame, _ in traceback.walk_stack(innermost_frame) if innermost_frame else ():
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if package != "tideover" and package not in sys.stdlib_module_names:
            frames.append(frame)
    return frames
