"""What a rank shares with its child processes is saved, or stops the job."""

import pytest

from tests.rank.test_library_contents import build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.failures import UnsavedVariableError
from tideover.rank.mpi.creations import RelaunchRequiredError

pytestmark = pytest.mark.isolated

IMPORTS = "import asyncio, mmap, multiprocessing as mp, multiprocessing.shared_memory\n"
MANAGER = "manager = mp.get_context('fork').Manager()\n"
# The name is removed at once, so that no segment outlives a test.
SEGMENT = "(segment := mp.shared_memory.SharedMemory(create=True, size=32)).unlink()\n"
VALUE_STEP = "shared.value += 1\nstate['u'] += shared.value"
ITEM_STEP = "shared[0] += 1\nstate['u'] += shared[0]"
EVENT_STEP = "state['u'] += shared.is_set()\nif step in (2, 4): shared.clear() if step > 2 else "
EVENT_STEP += "shared.set()"
# Set-up code and the body of a step.
SAVED = {
    "Value": ("shared = mp.Value('i')", VALUE_STEP),
    "RawValue": ("shared = mp.RawValue('d')", VALUE_STEP),
    "Array": ("shared = mp.Array('d', 3)", ITEM_STEP),
    "RawArray": ("shared = mp.RawArray('i', 3)", ITEM_STEP),
    "mapping": ("shared = mmap.mmap(-1, 3)", ITEM_STEP),
    "array on a mapping": ("shared = np.frombuffer(mmap.mmap(-1, 32))", ITEM_STEP),
    "array on a segment": (SEGMENT + "shared = np.ndarray(4, buffer=segment.buf)", ITEM_STEP),
    "segment": (SEGMENT + "shared = segment.buf", ITEM_STEP),
    "state on a mapping": ("state['v'] = shared = np.frombuffer(mmap.mmap(-1, 32))", ITEM_STEP),
    "Event": ("shared = mp.Event()", EVENT_STEP),
    "managed dict": (MANAGER + "shared = manager.dict({0: 0})", ITEM_STEP),
    "managed list": (MANAGER + "shared = manager.list([0])", ITEM_STEP),
    "managed array": (MANAGER + "shared = manager.Array('d', [0])", ITEM_STEP),
    "managed value": (MANAGER + "shared = manager.Value('i', 0)", VALUE_STEP),
    "managed namespace": (MANAGER + "shared = manager.Namespace(value=0)", VALUE_STEP),
    "managed event": (MANAGER + "shared = manager.Event()", EVENT_STEP),
    "ended manager": (MANAGER + "shared = manager.list()\nmanager.shutdown()", "state['u'] += 1"),
    "queue of asyncio": (
        "shared = asyncio.Queue()",
        "shared.put_nowait(step)\nif step > 1: state['u'] += shared.get_nowait()",
    ),
}
# Set-up code, and the methods that write and read an item.
CHANNELS = {
    "Queue": ("channel = mp.Queue()", "channel.put", "channel.get"),
    "SimpleQueue": ("channel = mp.SimpleQueue()", "channel.put", "channel.get"),
    "Pipe": ("channel, writer = mp.Pipe()", "writer.send", "channel.recv"),
    "one-way Pipe": ("channel, writer = mp.Pipe(False)", "writer.send", "channel.recv"),
    "managed queue": (MANAGER + "channel = manager.Queue()", "channel.put", "channel.get"),
}


@pytest.fixture
def start_with_channel(start_process, monkeypatch, request):  # noqa: F811
    monkeypatch.setattr("tideover.rank.outside.worker_locals.COMPLETION_TIMEOUT_SECONDS", 0)
    setup, write, read = CHANNELS[request.param]
    return lambda *parts: start_process(
        build_source(*(x.format(IMPORTS + setup + "\n", write=write, read=read) for x in parts))
    )


for_each_channel = pytest.mark.parametrize("start_with_channel", CHANNELS, indirect=True)


@pytest.mark.parametrize("checkpoint_step", [1, 3])
@pytest.mark.parametrize("name", SAVED)
def test_shared_object_is_restored(start_process, name, checkpoint_step):  # noqa: F811
    setup, step = SAVED[name]
    survivor = start_process(source := build_source(IMPORTS + setup, step))
    survivor.run_until(checkpoint_step)
    checkpoint = survivor.save()
    expected = survivor.run_until(6)
    for process in (start_process(source), survivor):
        process.restore(checkpoint)
        assert process.run_until(6) == expected


@pytest.mark.xfail(reason="HID-85: a semaphore's count is not saved", strict=True)
def test_other_shared_object_is_restored(start_process):  # noqa: F811
    step = "shared.release()\nstate['u'] += shared.get_value()"
    original = start_process(source := build_source(IMPORTS + "shared = mp.Semaphore(0)", step))
    original.run_until(3)
    (replacement := start_process(source)).restore(original.save())
    assert replacement.run_until(6) == original.run_until(6)


def test_segment_that_step_closes_is_not_read(start_process):  # noqa: F811
    setup = IMPORTS + SAVED["array on a segment"][0]
    process = start_process(build_source(setup, "if step == 1: segment.close()"))
    process.run_until(2)
    process.save()


def test_mapping_in_state_is_saved_once(start_process):  # noqa: F811
    setup = IMPORTS + "state['v'] = np.frombuffer(shared := mmap.mmap(-1, 1 << 20))"
    process = start_process(build_source(setup, "state['v'] += 1"))
    process.run_until(2)
    assert len(process.save()[2]) < 1 << 16


@for_each_channel
@pytest.mark.parametrize(
    "step",
    ["{write}(step)", "{read}(); {write}(step)", "if step: {read}()"],
    ids=["collected", "prefetched", "read after step 0"],
)
def test_unread_items_stop_job(start_with_channel, step):
    process = start_with_channel("{}{write}(0)", step)
    process.run_until(2)
    with pytest.raises(UnsavedVariableError, match=r"unread items in `model\.(channel|writer)`"):
        process.save()


@for_each_channel
@pytest.mark.parametrize(
    ("setup", "step"),
    [("{}", "{write}(step); {read}()"), ("{}{write}(None)", "pass")],
    ids=["empty", "unused"],
)
def test_channel_without_new_items_is_accepted(start_with_channel, setup, step):
    process = start_with_channel(setup, step)
    process.run_until(3)
    process.restore(process.save())


@for_each_channel
def test_rollback_with_unread_items_requires_relaunch(start_with_channel):
    process = start_with_channel("{}", "if step: {write}(step)")
    checkpoint = process.save()
    process.run_until(2)
    with pytest.raises(RelaunchRequiredError, match="unread items"):
        process.restore(checkpoint)


def test_value_that_worker_process_increments_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import multiprocessing
        requests, count = multiprocessing.Queue(), multiprocessing.Value("i")

        def count_requests():
            while requests.get():
                count.value += 1

        (worker := multiprocessing.get_context("fork").Process(target=count_requests)).start()
        """,
        step="requests.put(True)",
        end="""
        requests.put(False)
        worker.join()
        (output_directory / f"count_{comm.rank}").write_text(str(count.value))
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


CHILD_SETUP = "import subprocess\nchild = subprocess.Popen('sort', stdin=-1, stdout=-1, text=True)"


def test_child_that_accepts_input_is_named(start_process, capsys):  # noqa: F811
    process = start_process(build_source(CHILD_SETUP, "print(step, file=child.stdin)"))
    process.save()
    process.module.child.communicate()
    assert "child process `model.child`" in capsys.readouterr().out


@pytest.mark.xfail(reason="HID-86: a child's memory is neither saved nor compared", strict=True)
def test_input_of_child_is_restored_or_stops_job(start_process):  # noqa: F811
    source = build_source(CHILD_SETUP, "print(step, file=child.stdin)")
    processes = original, replacement = start_process(source), start_process(source)
    original.run_until(3)
    try:
        replacement.restore(original.save())
    except UnsavedVariableError:
        return
    finally:
        expected, actual = (item.module.child.communicate()[0] for item in processes)
    assert actual == expected


@pytest.mark.parametrize(
    ("start", "expression"),
    [
        ("Process", "list(iter(requests.get, None))"),
        ("Thread", "[row for row in iter(requests.get, None)]"),
    ],
)
def test_worker_that_collects_within_expression_stops_job(sandbox, start, expression):
    setup = f"""
        import multiprocessing
        from threading import Thread
        Process = multiprocessing.get_context("fork").Process
        class Requests:
            def __init__(self):
                self.queue, self.receipts = multiprocessing.Queue(), multiprocessing.Semaphore(0)
            def get(self):
                self.receipts.release()
                return self.queue.get()
        requests = Requests()
        def collect_rows():
            return {expression}
        {start}(target=collect_rows, daemon=True).start()
        """
    sandbox.write_program(setup=setup, step="requests.queue.put(1)\nrequests.receipts.acquire()")
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "collect_rows collects items" in launcher.stderr_path.read_text()


def test_structure_without_dictionary_is_accepted(start_process):  # noqa: F811
    setup = "import ctypes\nclass Point(ctypes.Structure): __slots__ = ()\npoint = Point()"
    start_process(build_source(setup, "pass")).save()


HARMLESS = {
    "HID-84": ("slots = mp.Queue()\nslots.put(0)", "slots.put(slots.get())"),
    "HID-85": (MANAGER + "shared = manager.dict(lock=manager.Lock())", "shared[0] = step"),
}


@pytest.mark.parametrize(
    "name", [pytest.param(x, marks=pytest.mark.xfail(reason=x, strict=True)) for x in HARMLESS]
)
def test_harmless_object_is_accepted(start_process, name):  # noqa: F811
    setup, step = HARMLESS[name]
    process = start_process(build_source(IMPORTS + setup, step))
    process.run_until(2)
    process.save()


ENDING_WORKER_SETUP = """
import multiprocessing
is_ready = multiprocessing.Event()
def append_line():
    is_ready.wait()
    with open(output_directory / f"lines_{comm.rank}", "a") as file:
        print("finished", file=file)
(worker := multiprocessing.get_context("fork").Process(target=append_line, daemon=True)).start()
"""


@pytest.mark.parametrize(
    "error_pattern",
    [
        pytest.param("has ended, and `is_ready` has changed", id="exact or stopped"),
        pytest.param(None, id="exact", marks=pytest.mark.xfail(reason="HID-85")),
    ],
)
def test_restore_does_not_wake_worker_that_had_ended(sandbox, error_pattern):
    step = "if step == 5: is_ready.set(); worker.join()"
    sandbox.write_program(setup=ENDING_WORKER_SETUP, step=step)
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern=error_pattern)
