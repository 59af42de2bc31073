"""Only a thread that takes other threads' items delays a checkpoint."""

import threading

import pytest

from tideover.output.worker_activity import polls_for_items

SOURCE = "def run():\n  while not stop.wait(0.01):\n    started.set()\n    if items: {}"


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("batch.append(items.pop())", True),
        ("items.append(0); items.pop(0)", False),
        ("np.empty(1)", False),
        ("print(items.qsize(), items.empty())", False),
        ("items.empty() or items.get()", True),
    ],
)
def test_thread_polls_unless_it_fills_the_container_itself(statement, expected):
    started, stop = threading.Event(), threading.Event()
    namespace = {"__name__": "model", "started": started, "stop": stop, "items": []}
    exec(SOURCE.format(statement), namespace)
    thread = threading.Thread(target=namespace["run"], daemon=True)
    thread.start()
    started.wait()
    result = polls_for_items(thread)
    stop.set()
    thread.join()
    assert result == expected
