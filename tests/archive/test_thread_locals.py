"""`--restart-from` with the local variables of a thread that serves a queue."""

from tests.archive.test_changed_constants import IS_OPEN, run_extension

SETUP = """
import queue, threading
def serve_requests(requests, replies, factor):
    total = 0
    while True:
        item = requests.get()
        total += item * factor
        replies.put(total)
def start_thread(factor):
    queues = queue.Queue(), queue.Queue()
    threading.Thread(target=serve_requests, args=(*queues, factor), daemon=True).start()
    return queues
"""
STEP = "requests.put(1); value = replies.get()"


def test_thread_keeps_its_sum_and_uses_its_new_argument(sandbox):
    setup = SETUP + "requests, replies = start_thread(FACTOR)"
    assert run_extension(sandbox, setup, STEP) == [1, 2, 4, 6]


@IS_OPEN
def test_thread_keeps_its_sum_if_new_thread_starts_before_it(sandbox):
    setup = SETUP + "if FACTOR == 2: start_thread(1)\nrequests, replies = start_thread(1)"
    assert run_extension(sandbox, setup, STEP) == [1, 2, 3, 4]
