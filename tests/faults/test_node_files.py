"""Output survives what happens to a node's own disk and directory."""

import shutil
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import PYTHON, assert_equal_files, read_files
from tests.harness.mounts import UNSHARE, create_disk_prefix


def test_memory_mapped_output_on_overlay_survives_reclaim(job):
    """STORE-3. Overlayfs over tmpfs has no timestamps for mapped writes."""
    job.write_program(
        setup='path = output_directory / f"series_{comm.rank}.npy"\nnp.save(path, np.zeros(200))',
        step="""
        if step % 30 == 29:
            series = np.load(path, mmap_mode="r+")
            series[step] += state["u"][0]
            series.flush()
            del series
        """,
        is_held=True,
    )
    expected = job.run_reference()
    prefix = create_disk_prefix(job.root / "node", "200m")
    options = ("--work-directory", job.root / "node/disk", "--checkpoint-interval", "0.2s")
    agents = [job.start_model_agent(*options, prefix=prefix) for _ in range(3)]
    gated.reclaim(job, gated.find_node(gated.wait_for_commit(job, 32), 0))
    job.gates.release()
    assert sorted(agent.wait() for agent in agents) == [0, 0, 75]
    assert_equal_files(job.read_output(), expected)


def test_full_disk_fails_no_write(job):
    """The disk is full from step 20 to the exit, which flushes a further file."""
    job.write_program(
        setup="""
        import ctypes
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        log_path = output_directory / f"rank_{comm.rank}.log"
        stream = ctypes.c_void_p(libc.fopen(bytes(log_path), b"a"))
        """,
        step="""
        assert libc.fputs(b"%0199d\\n" % step, stream) >= 0
        if step == 20: gate.pass_gate(comm)
        """,
        end="""
        assert libc.fclose(stream) == 0
        report = open(output_directory / f"report_{comm.rank}.txt", "w")
        report.write("x" * 5000)
        """,
        step_count=300,
    )
    expected = job.run_reference()
    (directory := job.root / "work").mkdir()
    script = 'mount -t tmpfs -o size=4m none "$0" && exec "$@"'
    prefix = (*UNSHARE, "sh", "-c", script, directory)
    agents = [job.start_model_agent("--work-directory", directory, prefix=prefix) for _ in range(2)]
    job.wait_for_step(20)
    for agent in agents:
        with pytest.raises(OSError, match="No space left"):
            Path(f"/proc/{agent.pid}/root{directory}/filler").write_bytes(bytes(5 << 20))
    for agent in agents:
        job.assert_output(agent, expected)


def test_files_in_the_launch_directory_outlive_their_node(job):
    """Each agent has a copy of the launch directory, at one path, which ends with the agent."""
    step = 'if step % 10 == 5: np.save(f"snapshot_{step}_{comm.rank}.npy", state["u"])'
    job.write_program(step=step, is_held=True)
    expected = read_files(job.run_mpiexec(2, PYTHON, "model.py", 0))
    agents = []
    for index in range(3):
        directory = shutil.copytree(job.directory, job.root / f"disk{index}")
        script = 'mount --bind "$0" "$PWD" && cd "$PWD" && exec "$@"'
        agents.append(job.start_model_agent(prefix=(*UNSHARE, "sh", "-c", script, directory)))
    node = gated.find_node(job.wait_for_status(lambda item: item.step > 40 and item.nodes[2:]), 0)
    gated.reclaim(job, node)
    index = [agent.pid for agent in agents].index(node.pid)
    assert agents.pop(index).wait() == 75
    shutil.rmtree(job.root / f"disk{index}")
    job.gates.release()
    assert [agent.wait() for agent in agents] == [0, 0]
    names = {f"snapshot_{step}_{rank}.npy" for step in range(5, 200, 10) for rank in (0, 1)}
    files = job.read_output()
    assert_equal_files(
        {name: files.get(name) for name in names}, {name: expected[name] for name in names}
    )
