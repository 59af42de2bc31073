"""Ranks continue on new engines, from the saved state of the old ones."""

import sys
from pathlib import Path

import msgspec
import pytest

from tests.data_plane.harness import NO_LIMIT, MpiJob, run_ranks
from tideover.errors import CorruptDataError
from tideover.mpi.hosting.saved_format import VERSION, decode_group
from tideover.mpi.service import MpiService

PROGRAMS = Path(__file__).with_name("programs")


@pytest.mark.parametrize("groups", [[0], [1, 2], [0, 1, 2]], ids=str)
def test_unfinished_communication_survives_a_replacement_at_each_step(groups):
    with MpiJob([sys.executable, PROGRAMS / "pending_state.py"], 5, 2, limit=1) as job:
        states = []
        while job.run_to_step(len(states) + 1):
            job.park()
            states.append(decode_group(job.services[1].save()).ranks[1].processes[0].engine)
            job.replace_groups(groups)
            job.unpark()

        assert job.finish() == ["verified 0\nverified 1\nverified 2\n"] * 5
        assert job.lost_links == []
    assert len(states) >= 6
    collectives = [item.collective for state in states for item in state.requests]
    assert any(item and not item.is_complete and item.receives for item in collectives)
    assert any(state.message_records for state in states)


def test_results_do_not_depend_on_replacements_at_arbitrary_instants():
    command = [sys.executable, PROGRAMS / "operations.py"]
    expected_outputs = run_ranks(command, 3, 3)
    with MpiJob(command, 3, 2, limit=1) as job:
        job.run_to_step(1)
        job.park()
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


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize("is_posted", [False, True])
def test_half_sent_message_continues_at_its_offset(tmp_path, group_size, is_posted):
    program = f"""if True:
        import os, random, time
        from mpi4py import MPI
        world, expected = MPI.COMM_WORLD, random.Random(1).randbytes(64 << 20)
        if world.rank == 0:
            world.Send(expected, 1, 2)  # The barrier forces the window to grow to this size.
        world.Barrier()
        if world.rank == 1:
            world.Recv(bytearray(len(expected)), 0, 2)
        world.Barrier()
        if world.rank == 0:
            world.send("first", 1, tag=1)
            world.Send(expected, 1)
        else:
            data = bytearray(len(expected))
            request = world.Irecv(data, 0, 0) if {is_posted} else None
            while not os.path.exists("released"):
                time.sleep(0.01)
            (request or world.Irecv(data, 0, 0)).Wait()
            print(data == expected, world.recv(tag=1))
    """
    with MpiJob([sys.executable, "-c", program], 2, group_size, working_directory=tmp_path) as job:
        offsets = []
        for groups in ([0], [job.group_count - 1], range(job.group_count)):
            job.wait_until(lambda: job.blocked.get(0) == "MPI_Send_c: Send(dest=1, tag=0)")
            job.park()
            ranks = [rank for item in job.services for rank in decode_group(item.save()).ranks]
            (send,) = [item.send for item in ranks[0].processes[0].engine.requests if item.send]
            assert 0 < send.offset < send.size
            assert ranks[1].backlog_regions[0].size
            offsets.append(send.offset)
            job.replace_groups(groups)
            del job.blocked[0]
            job.unpark()
        (tmp_path / "released").touch()
        assert job.finish() == ["", "True first\n"]
        assert offsets[0] < offsets[-1]


@pytest.mark.parametrize("group_size", [1, 2, 4])
def test_every_kind_of_message_survives_replacements_in_flight(group_size):
    with MpiJob([sys.executable, PROGRAMS / "busy_links.py"], 4, group_size, limit=1) as job:
        job.run_to_step(1)
        job.set_limit(NO_LIMIT)
        assert job.finish(cut_seconds=0.02) == ["verified\n"] * 4
        assert job.cut_count > 3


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


def test_only_the_links_to_a_replaced_group_are_drained():
    with MpiJob([sys.executable, PROGRAMS / "busy_links.py"], 5, 2, limit=1) as job:
        job.run_to_step(1)
        job.set_limit(NO_LIMIT)
        for index in range(18):
            job.serve_once(0.03)
            group, moving = index % 3, job.services[index % 3]
            peers = [service for service in job.services if service is not moving]
            moving.park_in_calls(60)
            for service in peers:
                service.park()
            job.wait_until(lambda: all(service.is_parked() for service in job.services))
            groups = {service: None if service is moving else [group] for service in job.services}
            for service, drained_groups in groups.items():
                service.start_drain(drained_groups)
            job.wait_until(
                lambda groups=groups: (
                    not sum(map(MpiService.compute_balance, groups, groups.values()))
                )
            )
            job.replace_groups([group])
            job.unpark()
        assert job.finish() == ["verified\n"] * 5
