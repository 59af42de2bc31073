"""Lets the daemon threads that poll for work with `sleep` finish what the steps have given them."""

import contextlib
import threading
import time
import weakref
from pathlib import Path

import psutil

from tideover.output.worker_activity import (
    Activity,
    describe_sleeping_thread,
    get_activity,
    polls_for_items,
    polls_for_requests,
)

# The second sleep may follow the removal of an item, and precede its write.
_IDLE_SLEEP_COUNT = 3
_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.001
_ACTIVE_STATES = (Activity.AWAITING_TASK, Activity.BUSY, Activity.SLEEPING)

# They sleep for longer than the timeout, or write in every iteration, like a progress report.
_timers: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
# A thread that is in the state in which it was found idle has got no request, like a watchdog.
_idle_states: weakref.WeakKeyDictionary[threading.Thread, object] = weakref.WeakKeyDictionary()


def wait_for_polling_threads(directory: Path | None = None) -> None:
    """Wait until each such thread has completed an iteration after the last step, and is idle.

    With the output `directory`, that includes the threads that poll a variable.
    """
    threads = (item for item in threading.enumerate() if item.daemon and item not in _timers)
    sleeps: dict[threading.Thread, set[tuple[int, int]]] = {
        thread: set()
        for thread in threads
        if polls_for_items(thread) or (directory and polls_for_requests(thread, directory))
        if not _is_still_idle(thread)
    }
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while sleeps and time.monotonic() < deadline:
        for thread, earlier_sleeps in list(sleeps.items()):
            if sleep := _identify_sleep(thread):
                sleeps[thread] = {sleep, *(item for item in earlier_sleeps if item[1] == sleep[1])}
            is_active = get_activity(thread) in _ACTIVE_STATES
            if not is_active or len(sleeps[thread]) >= _IDLE_SLEEP_COUNT:
                del sleeps[thread]
                _idle_states[thread] = describe_sleeping_thread(thread) if is_active else None
        time.sleep(_POLL_SECONDS)
    _timers.update(sleeps)


def _is_still_idle(thread: threading.Thread) -> bool:
    state = _idle_states.get(thread)
    return state is not None and state == describe_sleeping_thread(thread)


def _identify_sleep(thread: threading.Thread) -> tuple[int, int] | None:
    """Return the counts of context switches and of writes, if `thread` sleeps."""
    with contextlib.suppress(OSError, psutil.Error):
        process = psutil.Process(thread.native_id)
        switch_count = process.num_ctx_switches().voluntary
        fields = Path(f"/proc/self/task/{thread.native_id}/io").read_bytes().split()
        is_sleeping = get_activity(thread) is Activity.SLEEPING
        if is_sleeping and process.num_ctx_switches().voluntary == switch_count:
            return switch_count, int(fields[fields.index(b"syscw:") + 1])
    return None
