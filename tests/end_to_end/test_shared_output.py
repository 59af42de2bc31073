"""Programs see one output directory, as under mpiexec."""

import re

from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files, wait_until


def remove_process_ids(files):
    renamed = {re.sub(r"pid\d+", "pid", name): data for name, data in files.items()}
    assert len(renamed) == len(files)
    return renamed


def test_directories_open_files_and_varying_names_survive_every_kind_of_restore(job):
    program = gated.PROGRAMS / "one_directory_model.py"
    arguments = [*gated.FREQUENT_CHECKPOINTS, "--store-interval", "0.3s", program]
    launcher = gated.start_gated(job, 2, 1, *arguments)
    source = gated.find_node(gated.wait_for_progress(job), 0)
    gated.reclaim(job, source)
    lost = gated.find_node(gated.wait_for_progress(job, source), 1)
    gated.kill(lost)
    step = gated.wait_for_progress(job, lost).step
    job.wait_for_status(lambda status: status.store_step > step)
    launcher.kill()
    gated.start_gated(job, 2, 1, *arguments)
    job.wait_for_status(lambda status: status.state == "running" and status.step > step + 30)
    gated.open_gate(job)

    job.finish()
    expected_files, _ = gated.run_unprotected(job, 2, program)
    assert remove_process_ids(read_files(job.output_path)) == remove_process_ids(expected_files)


MERGING_PROGRAM = """
import os, shutil, subprocess, time
import netCDF4, numpy as np, tideover

job = tideover.init()
comm, rank, root = job.comm, job.comm.rank, job.output_directory

def advance(state, step):
    (root / f"part_{step}_{rank}.txt").write_text(f"{step} {rank}\\n")

def report(*values):
    with open(root / "report.txt", "a") as file:
        print(rank, *values, file=file)

def list_names(pattern):
    return sorted(str(path.relative_to(root)) for path in root.rglob(pattern))

job.run(advance, {}, 3)
(root / "fields").mkdir(exist_ok=True)
with netCDF4.Dataset(root / f"fields/{rank}.nc", "w") as dataset:
    dataset.createDimension("x", 600_000)
    dataset.createVariable("u", "f8", ("x",))[:] = np.arange(600_000) + rank
(root / "equal.txt").write_text("equal")
(root / f"scratch/{rank}").mkdir(parents=True)
(root / f"scratch/{rank}/data").write_text("scratch")
(root / f"latest_{rank}").symlink_to(root / f"part_2_{rank}.txt")
comm.Barrier()
if rank == 0:
    total = 0.0
    for source in range(comm.size):
        with netCDF4.Dataset(root / f"fields/{source}.nc") as dataset:
            total += dataset["u"][:].sum()
    report(total, (root / "latest_3").read_text(), os.path.getsize(root / "part_1_2.txt"))
    script = "[ -f part_0_3.txt ] && cat part_0_* > all.txt && rm part_0_* && cp part_1_3.txt copy"
    subprocess.run(script, shell=True, check=True, cwd=root)
    (root / "part_1_1.txt").rename(root / "renamed.txt")
    (root / "part_1_2.txt").write_text((root / "part_1_2.txt").read_text() * 2)
    report(list_names("part_*"))
    os.link(root / "part_1_3.txt", root / "linked")
    shutil.rmtree(root / "scratch")
    (root / "fields").rename(root / "archive")
    print("merged", flush=True)
    while not (os.path.exists("gate") or "GATE_STEP_COUNT" in os.environ):
        time.sleep(0.02)
for writer in (2, 1, 3, 0):
    comm.Barrier()
    if rank == writer:
        report((root / "part_0_1.txt").exists(), (root / "scratch").exists(), list_names("*"))
        (root / f"archive/{3 - rank}.nc").unlink()
        (root / f"part_0_{rank}.txt").write_text("again")
"""


def test_ranks_use_all_files_after_job_run_also_when_a_node_is_lost_meanwhile(job):
    (job.directory / "model.py").write_text(MERGING_PROGRAM)
    gated.start_gated(job, 2, 2, "model.py")
    wait_until(
        lambda: "merged" in job.launcher.stdout or "error" in job.launcher.stderr, "the merge"
    )
    assert "merged" in job.launcher.stdout, job.launcher.stderr
    gated.kill(gated.find_node(job.wait_for_status(lambda status: status.nodes), 3))
    gated.open_gate(job)

    summary = job.finish()
    (job.directory / "step_count").write_text("3")
    expected_files, _ = gated.run_unprotected(job, 4, job.directory / "model.py")
    assert expected_files["all.txt"] == b"0 0\n0 1\n0 2\n0 3\n"
    assert read_files(job.output_path) == expected_files
    assert summary["relaunch_count"] == 1


APPENDING_PROGRAM = """
import tideover
job = tideover.init()
field = job.output_directory / "field"
job.run(lambda state, step: job.comm.rank or field.write_bytes(b"x" * 100_000), {}, 1)
if job.comm.rank == 5:
    print(field.stat().st_size, field.stat().st_blocks, field.read_bytes().count(b"x"))
for index in range(5):
    (job.output_directory / "absent").unlink(missing_ok=True)
    with open(job.output_directory / "summary.txt", "a") as file:
        print(job.comm.rank, index, file=file)
"""


def test_files_are_fetched_only_when_opened_and_all_ranks_may_append_at_once(job):
    (job.directory / "model.py").write_text(APPENDING_PROGRAM)
    job.start("--nodes", 2, "--ranks-per-node", 3, "--spares", 0, "model.py")

    job.finish()
    assert job.launcher.stdout == "100000 0 100000\n"
    lines = (job.output_path / "summary.txt").read_text().splitlines()
    assert sorted(lines) == [f"{rank} {index}" for rank in range(6) for index in range(5)]
