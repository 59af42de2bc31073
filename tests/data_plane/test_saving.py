"""Ranks continue on new engines, from the saved state of the old ones."""

import sys
from pathlib import Path

import msgspec
import pytest

from tests.data_plane.harness import NO_LIMIT, MpiJob, run_ranks
from tideover.errors import CorruptDataError, RetryError
from tideover.mpi.hosting.saved_format import VERSION, decode_group

PROGRAMS = Path(__file__).with_name("programs")


def park_without_messages_in_flight(job):
    def try_park():
        job.park()
        if not job.count_unsaved_messages():
            return True
        job.unpark()
        return False

    job.wait_until(try_park)


@pytest.mark.parametrize("groups", [[0], [1, 2], [0, 1, 2]], ids=str)
def test_unfinished_communication_survives_a_replacement_at_each_step(groups):
    with MpiJob([sys.executable, PROGRAMS / "pending_state.py"], 5, 2, limit=1) as job:
        states = []
        while job.run_to_step(len(states) + 1):
            park_without_messages_in_flight(job)
            states.append(decode_group(job.services[1].save()).ranks[1].processes[0].engine)
            job.replace_groups(groups)
            job.unpark()

        assert job.finish() == ["verified 0\nverified 1\nverified 2\n"] * 5
        assert job.lost_links == []
    assert len(states) >= 6
    collectives = [item.collective for state in states for item in state.requests]
    assert any(item and not item.is_complete and item.receives for item in collectives)
    assert any(state.messages for state in states)


def test_results_do_not_depend_on_replacements_at_arbitrary_instants():
    command = [sys.executable, PROGRAMS / "operations.py"]
    expected_outputs = run_ranks(command, 3, 3)
    with MpiJob(command, 3, 2, limit=1) as job:
        job.run_to_step(1)
        park_without_messages_in_flight(job)
        job.replace_groups([1])
        job.unpark()
        job.set_limit(NO_LIMIT)
        assert job.finish(cut_seconds=0.05) == expected_outputs


def test_callback_runs_without_a_frame_of_the_engine(tmp_path):
    program = """if True:
        import os, time
        import numpy as np
        from mpi4py import MPI

        def add_values(source, target, datatype):
            open(f"entered-{MPI.COMM_WORLD.rank}", "w").close()
            while not os.path.exists("released"):
                time.sleep(0.01)
            np.frombuffer(target)[:] += np.frombuffer(source)

        values = np.arange(3.0) + MPI.COMM_WORLD.rank
        MPI.COMM_WORLD.Allreduce(MPI.IN_PLACE, values, MPI.Op.Create(add_values))
        print(values)
    """
    with MpiJob([sys.executable, "-c", program], 2, 1, working_directory=tmp_path) as job:
        job.wait_until(lambda: len(list(tmp_path.glob("entered-*"))) == 2)
        assert job.cut_anywhere([0, 1])
        (tmp_path / "released").touch()
        assert job.finish() == ["[1. 3. 5.]\n"] * 2


def test_half_sent_message_is_counted_and_not_saved(tmp_path):
    program = """if True:
        import os, time
        from mpi4py import MPI
        world, data = MPI.COMM_WORLD, bytearray(16 << 20)
        if world.rank == 0:
            world.Send(b"x" * len(data), 1)
        else:
            while not os.path.exists("released"):
                time.sleep(0.01)
            world.Recv(data, 0)
            print(data.count(b"x") >> 20)
    """
    with MpiJob([sys.executable, "-c", program], 2, working_directory=tmp_path) as job:
        job.wait_until(lambda: job.blocked.get(0))
        assert job.blocked[0] == "MPI_Send_c: Send(dest=1, tag=0)"
        job.park()
        assert job.count_unsaved_messages() == 1
        with pytest.raises(RetryError, match="between ranks 0 and 1 is in flight"):
            job.services[0].save()
        job.unpark()
        (tmp_path / "released").touch()
        assert job.finish() == ["", "16\n"]
        assert job.blocked[0] is None


def test_state_of_another_version_or_layout_is_refused():
    with MpiJob(["true"], 2, 1) as job:
        job.park()
        data = job.services[0].save()
        with pytest.raises(CorruptDataError, match=r"= \(0, 1, 2, 'mpich'\), expected \(1, 1"):
            job.services[1].restore(data)
        with pytest.raises(CorruptDataError, match=f"has version {VERSION + 1}"):
            job.services[0].restore(msgspec.msgpack.encode({"version": VERSION + 1}))
        with pytest.raises(CorruptDataError, match="is invalid"):
            job.services[0].restore(data[:-5])
