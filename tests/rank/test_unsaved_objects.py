"""Changes outside the state that earlier versions lost in a restore."""

import pytest

from tests.rank.test_library_contents import build_source
from tests.rank.test_outside_variables import start_process  # noqa: F401
from tests.sandbox.fault_runs import assert_survives_reclaim

# Set-up code and the body of a step.
PROGRAMS = {
    "HID-40: cache statistics": (
        "get_rate = functools.cache(lambda: 1)",
        "state['u'] += get_rate() + get_rate.cache_info().hits",
    ),
    "HID-44: column of a view": (
        "import pandas\ndata = np.zeros((4, 2))\nframe = pandas.DataFrame(data, copy=False)",
        """
        global column
        data[:] += 1
        if step < 2:
            column = frame[step]
        if step == 4:
            frame.iloc[0, 1] = 0
        state["u"] += column.to_numpy()
        """,
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_change_is_restored(start_process, name):  # noqa: F811
    original = start_process(source := build_source(*PROGRAMS[name]))
    original.run_until(3)
    checkpoint = original.save()
    expected = original.run_until(6)
    (replacement := start_process(source)).restore(checkpoint)
    assert replacement.run_until(6) == expected


def test_count_of_worker_process_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import multiprocessing
        connection, worker_connection = multiprocessing.Pipe()

        def count_tasks(count=0):
            while worker_connection.recv():
                worker_connection.send(count := count + 1)

        multiprocessing.get_context("fork").Process(target=count_tasks, daemon=True).start()
        """,
        step="global last_count\nconnection.send(True)\nlast_count = connection.recv()",
        end="""
        connection.send(False)
        (output_directory / f"count_{comm.rank}").write_text(str(last_count))
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")
