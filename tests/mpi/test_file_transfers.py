"""MPI-IO moves lists of ranges, in few calls, and stays exact through faults."""

import hashlib
import os
import signal
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

from tests.data_plane.harness import run_ranks
from tests.faults.test_file_waits import STORE_OPTIONS, reclaim_during_call
from tests.harness import gated_jobs as gated
from tests.harness.sandbox_job import SandboxJob
from tideover.mpi.objects import control_plane
from tideover.protocol import history

RANDOM_VIEWS = Path(__file__).with_name("programs") / "random_views.py"
# Each rank has every third float of its part of the file, as LAMMPS has through PnetCDF.
PROLOGUE = """
import os, re
from pathlib import Path
import numpy as np
from mpi4py import MPI

comm, COUNT = MPI.COMM_WORLD, 50_000
values = np.arange(COUNT, dtype=np.float32) + comm.rank
file = MPI.File.Open(comm, "frame", MPI.MODE_CREATE | MPI.MODE_RDWR)
file.Set_view(12 * COUNT * comm.rank, MPI.FLOAT, MPI.FLOAT.Create_vector(COUNT, 1, 3).Commit())

def count_calls():
    return sum(map(int, re.findall(r"sysc.: (\\d+)", Path("/proc/self/io").read_text())))
"""


def run_job(job, node_count, ranks_per_node, source):
    (job.directory / "model.py").write_text(PROLOGUE + textwrap.dedent(source))
    job.start(f"--nodes={node_count}", f"--ranks-per-node={ranks_per_node}", "model.py")
    job.finish()
    return job.launcher.stdout.split()


@pytest.mark.parametrize(("rank_count", "group_size"), [(1, 1), (3, 2), (5, 1)])
def test_random_views_in_a_plain_directory_while_engines_are_replaced(
    rank_count, group_size, tmp_path
):
    command = [sys.executable, RANDOM_VIEWS, rank_count, 40]
    outputs = run_ranks(
        command,
        rank_count,
        group_size,
        cut_seconds=0.02,
        backs_off=True,
        working_directory=tmp_path,
    )
    assert len(set(outputs)) == 1


def test_random_views_in_the_handlers_of_a_released_image(tmp_path, monkeypatch):
    create_tables = control_plane.create_tables

    def create_released_tables(*arguments):
        tables = create_tables(*arguments)
        tables.has_file_engine = False
        return tables

    monkeypatch.setattr(control_plane, "create_tables", create_released_tables)
    command = [sys.executable, RANDOM_VIEWS, 7, 25, "released"]
    outputs = run_ranks(command, 3, 2, cut_seconds=0.05, backs_off=True, working_directory=tmp_path)
    assert len(set(outputs)) == 1


def test_random_views_through_takeovers_and_a_rollback(job):
    """The ranks transfer all the time, so the cuts find them within the calls."""
    sandbox_job = SandboxJob(job)
    sandbox_job.add_programs(RANDOM_VIEWS)
    sandbox_job.start(3, 2, "--checkpoint-interval=0.5s", RANDOM_VIEWS.name, "11", "until released")
    for count, rank in enumerate((0, 2), 1):
        status = gated.wait_for_progress(job)
        os.kill(gated.find_node(status, rank).pid, signal.SIGTERM)
        job.wait_for_events(history.TakeoverFinished, count)
    gated.kill_and_recover(job, gated.find_node(gated.wait_for_progress(job), 4))
    gated.wait_for_progress(job)
    sandbox_job.finish()
    assert set(sandbox_job.stdout.split()) == {
        hashlib.sha256(job.read_output()["views"]).hexdigest()
    }


@pytest.mark.parametrize("suffix", ["", "_all"])
def test_transfers_with_gaps_take_few_calls(job, suffix):
    """USER-8, KB-59"""
    source = f"""
        initial_count, result = count_calls(), np.zeros_like(values)
        file.Write_at{suffix}(0, values)
        file.Read_at{suffix}(0, [result := np.resize(result, 2 * COUNT), 2 * COUNT, MPI.FLOAT])
        result = result[:COUNT]
        print(count_calls() - initial_count, np.array_equal(result, values))
        file.Close()
    """
    words = run_job(job, 2, 2, source)
    assert words[1::2] == ["True"] * 4
    assert max(map(int, words[::2])) < 500


@pytest.mark.parametrize("call", ["Write_all", "Read_all"])
def test_small_collective_transfer_with_gaps_takes_few_calls(job, call):
    """USER-8, KB-59. Both ranks together make one call for every 20 ranges at most."""
    source = f"""
        file.Set_size(24 * COUNT)
        initial_count = count_calls()
        file.{call}(values[:2000])
        print(count_calls() - initial_count)
        file.Close()
    """
    assert sum(map(int, run_job(job, 1, 2, source))) < 200


@pytest.mark.parametrize("node_count", [1, 2])
def test_rows_take_few_calls_and_are_visible_at_once(job, node_count):
    """The ranks take turns. No call of MPI follows a rank's rows before the other has used them."""
    source = """
        import time

        def wait_for_turn(turn):
            while not os.path.exists(f"turn{turn}"):
                time.sleep(0.01)

        file.Set_view(0, MPI.BYTE, MPI.BYTE)
        descriptor, row, offsets = os.open("frame", os.O_RDWR), bytearray(8), range(0, 64_000, 16)
        for turn in range(4):
            if turn % 2 == comm.rank:
                initial_count = count_calls()
                for offset in offsets:
                    file.Write_at(offset + 100_000 * turn, b"%8d" % offset)
                print(count_calls() - initial_count < 400)
                Path(f"turn{turn}a").touch(), wait_for_turn(f"{turn}b")
                initial_count = count_calls()
                for offset in offsets[:-10]:
                    file.Read_at(offset + 100_000 * turn, row)
                    assert row == (b"%8d" % offset if offset != 63_200 else b"replaced")
                print(count_calls() - initial_count < 400)
                Path(f"turn{turn}c").touch(), wait_for_turn(f"{turn}d")
                file.Read_at(offsets[-10] + 100_000 * turn, row)
                assert row == b"replaced"
            else:
                wait_for_turn(f"{turn}a")
                if turn < 2:
                    assert os.fstat(descriptor).st_size == 100_000 * turn + offsets[-1] + 8
                os.pwrite(descriptor, b"replaced", 100_000 * turn + 63_200)
                assert int(os.pread(descriptor, 8, 100_000 * turn + offsets[-1])) == offsets[-1]
                Path(f"turn{turn}b").touch(), wait_for_turn(f"{turn}c")
                os.pwrite(descriptor, b"replaced", 100_000 * turn + offsets[-10])
                Path(f"turn{turn}d").touch()
        file.Close()
    """
    assert run_job(job, node_count, 2 // node_count, source) == ["True"] * 8


def test_rows_of_two_files_and_of_a_rank_that_exits_reach_their_files(job):
    source = """
        for name in "ab":
            file.Close()
            file = MPI.File.Open(comm, name, MPI.MODE_CREATE | MPI.MODE_RDWR)
            for index in range(1000):
                file.Write_at(8 * index + 4 * comm.rank, name.encode() * 4)
            row = bytearray(4)
            for index in range(1000 if name == "a" else 0):
                file.Read_at(8 * index + 4 * comm.rank, row)
                assert row == b"aaaa"
        other = MPI.File.Open(comm, "c", MPI.MODE_CREATE | MPI.MODE_RDWR)
        other.Read_at(4000, row := bytearray(4))
        assert not any(row)
        for index in range(2000):
            (file if index % 100 else other).Write_at(8000 + 8 * index + 4 * comm.rank, b"last")
    """
    run_job(job, 2, 1, source)
    output, rows = job.read_output(), [b"last" * 2, bytes(8)]
    assert output["a"] == b"a" * 8000
    assert output["b"] == b"b" * 8000 + b"".join(rows[not index % 100] for index in range(2000))
    assert output["c"] == bytes(8000) + (rows[0] + rows[1] * 99) * 19 + rows[0]


def test_read_with_gaps_in_a_plain_directory_takes_few_calls(tmp_path):
    """KB-59"""
    (tmp_path / "frame").write_bytes(bytes(1_200_000))
    source = "count = count_calls(); file.Read(values); print(count_calls() - count); file.Close()"
    command = [sys.executable, "-c", PROLOGUE + source]
    assert max(map(int, run_ranks(command, 2, working_directory=tmp_path))) < 500


def test_transfers_and_views_need_no_handler(tmp_path, monkeypatch):
    names, handle_call = [], control_plane.RankControlPlane.handle_call

    def record_call(self, call):
        names.append(call.name)
        return handle_call(self, call)

    monkeypatch.setattr(control_plane.RankControlPlane, "handle_call", record_call)
    source = """
        for index in range(20):
            file.Set_view(index, MPI.FLOAT, MPI.FLOAT)
            file.Write_at_all(comm.rank, values[:1]), file.Write(values[:2]), file.Seek(0)
            file.Read_all(values[:1]), file.Iread_at(1, values[:1]).Wait()
        file.Close()
    """
    command = [sys.executable, "-c", PROLOGUE + textwrap.dedent(source)]
    run_ranks(command, 2, working_directory=tmp_path)
    assert {name for name in names if name.startswith("File_")} <= {
        *("File_open", "File_close", "File_set_errhandler", "File_get_errhandler")
    }


@pytest.mark.parametrize(
    "preparation",
    [
        "view = np.memmap('frame', np.float32, 'r')",
        "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))",
    ],
    ids=["mapping", "size limit"],
)
def test_write_that_cannot_be_a_list(job, preparation):
    source = f"""
        file.Set_size(24 * COUNT)
        view = None
        {preparation}
        assert view is None or not view.any()
        comm.Barrier()
        file.Write(values[:300])
        comm.Barrier()
        view = np.fromfile("frame", np.float32) if view is None else view
        print(np.array_equal(view[3 * COUNT : 3 * COUNT + 900 : 3], np.arange(300) + 1))
        file.Close()
    """
    assert run_job(job, 2, 1, source) == ["True"] * 2


@pytest.mark.parametrize(
    "open_flag",
    [
        os.O_APPEND,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, reason="FILE-901: O_APPEND from fcntl")
        ),
    ],
)
def test_offset_after_an_append_includes_lists_and_rows(job, open_flag):
    source = f"""
        import fcntl
        descriptor = os.open("frame", os.O_WRONLY | {open_flag})
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        file.Write(values[:300])
        print(os.write(descriptor, b"x") and os.lseek(descriptor, 0, os.SEEK_CUR))
        for index in range(400, 500):
            file.Write_at(index, values[:1])
        print(os.write(descriptor, b"x") and os.lseek(descriptor, 0, os.SEEK_CUR))
        file.Close()
    """
    assert run_job(job, 1, 1, source) == [str(12 * index + 5) for index in (299, 499)]


def test_list_changes_an_input_and_its_size(job):
    original = bytes(range(256)) * 3000
    (job.directory / "frame").write_bytes(original)
    source = """
        initial_count, result = count_calls(), np.zeros_like(values)
        file.Read_at(0, result)
        original = np.frombuffer(bytes(range(256)) * 3000, np.float32)
        expected = original[3 * COUNT * comm.rank :: 3][:COUNT]
        assert result[: len(expected)].tobytes() == expected.tobytes()
        comm.Barrier()
        file.Write(values)
        assert count_calls() - initial_count < 500
        comm.Barrier()
        print(os.stat("frame").st_size)
        file.Close()
    """
    assert run_job(job, 2, 1, source) == ["1199992"] * 2
    expected = np.frombuffer(original.ljust(1_199_992, b"\0"), np.float32).copy()
    expected[::3] = np.concatenate([np.arange(50_000) + rank for rank in range(2)])
    assert job.read_output()["frame"] == expected.tobytes()


def test_invalid_list_is_an_error(job):
    source = """
        import errno, fcntl, struct
        from tideover.mpi.data_plane.ranges import LIST_IOCTL, LIST_OFFSET

        def get_error(function, *arguments):
            try:
                function(os.open("frame", os.O_RDWR), *arguments)
            except OSError as error:
                return errno.errorcode[error.errno]

        descending = 9, 1, 1, 0, 0, 1, 1, 0
        for words in ((0, 8, 2, 4), (-1, 1, 1, 0), (0, 1, 1 << 62, 2), descending, (1,)):
            ranges = struct.pack(f"{len(words)}q", *words)
            print(get_error(fcntl.ioctl, LIST_IOCTL | len(ranges) << 16, ranges))
            print(get_error(os.pwrite, struct.pack("q", len(ranges)) + ranges + b"x", LIST_OFFSET))
        print(get_error(os.pwrite, struct.pack("5q", 32, 0, 2, 1, 0) + b"x", LIST_OFFSET))
        print(get_error(os.pread, 1, LIST_OFFSET), os.stat("frame").st_size)
        file.Close()
    """
    assert run_job(job, 1, 1, source) == ["EINVAL"] * 11 + ["ENODATA", "0"]


@pytest.mark.parametrize("suffix", ["", "_all"])
def test_takeover_interrupts_a_list_that_waits_for_the_store(job, suffix):
    """The write exceeds even the overdraft, so it must be restarted."""
    source = f"""
        from gate import pass_gate, report

        filetype = MPI.BYTE.Create_vector(1 << 17, 1000, 8192).Commit()
        file.Set_view(4096 * comm.rank, MPI.BYTE, filetype)
        data = np.random.default_rng(comm.rank).integers(0, 256, 70_000_000, np.uint8)
        pass_gate(comm)
        if comm.rank == 0:
            report("call")
        file.Write_at{suffix}(0, data)
        comm.Barrier()
        file.Read_at{suffix}(0, result := np.zeros_like(data))
        print(np.array_equal(result, data))
        file.Close()
        MPI.File.Delete("frame") if comm.rank == 0 else None
    """
    sandbox_job = SandboxJob(job)
    sandbox_job.add_input("model.py", (PROLOGUE + textwrap.dedent(source)).encode())
    sandbox_job.start(2, 1, *STORE_OPTIONS, "model.py")
    reclaim_during_call(sandbox_job, 0)
    assert sandbox_job.stdout.split() == ["True"] * 2
