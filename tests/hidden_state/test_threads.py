"""Threads that outlast a step neither lose work at a restore nor delay a checkpoint."""

import threading

from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.outside.process_values import PROCESS_BUILDERS, split_process_value


def test_request_inside_prefetching_thread_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import queue, threading
        requests, results = queue.Queue(), queue.Queue()

        def serve_requests():
            while True:
                month = requests.get()
                time.sleep(28 * float(sys.argv[1]))
                results.put(month)

        threading.Thread(target=serve_requests, daemon=True).start()
        requests.put(0)
        """,
        step="""
        if step % 30 == 0:
            state["u"] += results.get()
            requests.put(step // 30 + 1)
        """,
    )
    assert_survives_reclaim(sandbox)


def test_thread_that_keeps_filling_queue_is_refused(sandbox):
    sandbox.write_program(
        setup="""
        import queue, threading
        batches = queue.Queue(2)

        def produce_batches():
            for index in range(999):
                batches.put(index)

        threading.Thread(target=produce_batches, daemon=True).start()
        """,
        step='if step % 100 == 2: state["u"] += batches.get()',
    )
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "keeps filling `batches`" in launcher.stderr_path.read_text()


def test_checkpoint_does_not_wait_for_watchdog_timer(sandbox):
    sandbox.write_program(
        setup="import threading\ntimer = None",
        step="""
        global timer
        if timer is not None:
            timer.cancel()
        timer = threading.Timer(600, os._exit, [3])
        timer.start()
        """,
        end="timer.cancel()",
    )
    assert_survives_reclaim(sandbox)


def test_finished_instance_of_thread_subclass_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import threading

        class Summation(threading.Thread):
            def run(self):
                self.total = self.values.sum()

        last = None
        """,
        step="""
        global last
        if step % 50 == 10:
            if last is not None:
                last.join()
                state["u"] += last.total
            last = Summation()
            last.values = state["u"].copy()
            last.start()
        """,
    )
    assert_survives_reclaim(sandbox)


def test_restored_instance_of_thread_subclass_can_be_saved_again():
    arguments = ("worker", type("Summation", (threading.Thread,), {}), {"total": 1})
    thread = PROCESS_BUILDERS["thread_subclass"](*arguments)
    assert split_process_value(thread) == ("thread_subclass", arguments)
