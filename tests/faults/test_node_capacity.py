"""Nodes whose memory or disk is small, full or failing.

The models are in C, so that an image can be as small as a test declares.
"""

import re
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.builds import build_model
from tests.harness.commands import poll_until, require_precondition
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.mounts import INODE_COUNT, create_disk_prefix, require_mount_namespaces
from tests.harness.operations import (
    find_agent,
    read_messages,
    read_records,
    start_file_server,
    with_control,
)

EMPTY_IMAGE_BYTES = 2_600_000
STATE_BYTES = 10_000_000
# docs/architecture.md: without a disk, and during a long flush, a node needs 3 + 4d times the
# state, of which the ranks use 1. The share d of the state changes between two checkpoints.
# The MPI client's libraries are no state: they count towards the manual's fixed 400 MiB. Of that,
# the cache gets only two copies of the bytes by which they have outgrown `EMPTY_IMAGE_BYTES`.
FIELD_BYTES, CLIENT_EXCESS_BYTES = STATE_BYTES - EMPTY_IMAGE_BYTES, 1_400_000
DOCUMENTED_CACHE = f"{2 * STATE_BYTES + 4 * FIELD_BYTES + 2 * CLIENT_EXCESS_BYTES}B"
with_cache_sizes = pytest.mark.parametrize(
    "cache_memory", [DOCUMENTED_CACHE, "200MB"], ids=["fault", "control"]
)


def build_field_model(job, image_megabytes, step="", end="", step_count=UNBOUNDED_STEP_COUNT):
    """Each step changes all of an array of random doubles."""
    length = (image_megabytes * 10**6 - EMPTY_IMAGE_BYTES) // 8
    setup = f"""
    double *field = malloc({length} * sizeof *field);
    srand48(rank);
    for (int index = 0; index < {length}; index++) field[index] = drand48();
    """
    step = f"for (int index = 0; index < {length}; index++) field[index] += 1;\n{step}"
    build_model(job, "c", step_count, 0.04, setup=setup, step=step, end=end)


@pytest.mark.parametrize(
    ("is_disk_full", "cache_memory"),
    [(True, "30MB"), (True, "12MB"), (False, "30MB")],
    ids=["fault", "fault_with_spill", "control"],
)
def test_full_cache_disk_does_not_evict_healthy_nodes(job, is_disk_full, cache_memory):
    """A replacement's cache disk has no free inode, so open(2) fails with ENOSPC.

    With 30 MB the pages can fit the memory. With 12 MB they need the disk.
    """
    require_mount_namespaces()
    build_field_model(job, 8)
    options = (
        *("--cache-memory", cache_memory, "--failure-timeout", "2s"),
        *("--checkpoint-interval", "500ms", "--store-interval", "1h"),
    )
    healthy = [job.start_model_agent(*options) for _ in range(2)]
    job.wait_for_step(20, "committed_step")
    directory = job.root / "node"
    # The lowest node id receives the role of a coordinator that has a notice.
    faulty = job.start_model_agent(
        *(*options, "--node-id", "a", "--cache-directory", directory / "disk"),
        prefix=create_disk_prefix(directory, "200m"),
    )
    status = job.wait_for_status(lambda item: len(item.nodes) == 3, "the spare joins")
    with suppress(OSError):
        for index in range(INODE_COUNT if is_disk_full else 0):
            Path(f"/proc/{faulty.pid}/root{directory}/disk/file{index}").touch()
    warned = find_agent(healthy, next(node for node in status.nodes if node.is_coordinator))
    warned.process.terminate()
    healthy.remove(warned)
    healthy += [job.start_model_agent(*options) for _ in range(3)]
    warned.wait()
    job.wait_for_step(job.read_status().step + 50, "committed_step")
    messages = read_messages([faulty, *healthy])
    if cache_memory == "12MB":
        require_precondition("no space left" in messages.lower(), "the full disk is needed")
    evicted_ids = re.findall(r"evicting (host\S+):", messages)
    assert not evicted_ids, f"{evicted_ids=}; the faulty node has {faulty.describe_result()}"


@pytest.mark.parametrize("disk_size", ["100m", "200m"], ids=["fault", "control"])
def test_rank_crash_on_node_with_spilled_replicas_does_not_fail_job(job, disk_size):
    """The cache needs 6 x 20 MB, and has 45 MB of memory and at least 104 MB of disk."""
    require_mount_namespaces()
    build_field_model(job, 20, end="pass_gate(); u += field[7];", step_count=200)
    expected = job.run_reference()
    agents = []
    for index in range(2):
        directory = job.root / f"node{index}"
        agents.append(
            job.start_model_agent(
                *("--cache-memory", "45MB", "--cache-directory", directory / "disk"),
                *("--checkpoint-interval", "500ms"),
                prefix=create_disk_prefix(directory, disk_size),
            )
        )
    status = job.wait_for_step(50, "committed_step")
    (rank,) = gated.list_rank_processes(job, gated.find_node(status, 1))
    rank.kill()
    job.assert_output(agents[0], expected)


@pytest.mark.parametrize("disk_size", ["60m", "900m"], ids=["fault", "control"])
def test_newest_commit_survives_full_caches(job, disk_size):
    """The state outgrows the cache of every node in the same step, while the store is available."""
    require_mount_namespaces()
    step = """
    static char *volatile statistics;
    if (step == 151) statistics = memset(malloc(80000000), 1, 80000000);
    """
    build_field_model(job, 4, step, step_count=200)
    agents = []
    for index in range(2):
        directory = job.root / f"node{index}"
        agents.append(
            job.start_model_agent(
                *("--cache-memory", "30MB", "--cache-directory", directory / "disk"),
                *("--checkpoint-interval", "500ms", "--store-interval", "1h"),
                prefix=create_disk_prefix(directory, disk_size),
            )
        )
    for agent in agents:
        agent.wait(240)
    assert agent.returncode == 0 or "does not fit" in read_messages([agent])
    commit = read_records(job)[-1]["commits"][0]
    assert commit["level"] == "store", f"step {commit['step']} is lost; {agent.describe_result()}"


def test_compressed_pages_are_restored_on_nodes_without_a_disk(job):
    """Two copies of a node's 40 MB of static pages fit its cache only if they are compressed."""
    require_mount_namespaces()
    setup = """
    static long table[5000000];
    for (int index = 0; index < 5000000; index++) table[index] = 1 + 2 * (index / 64) + rank;
    """
    end = "pass_gate(); for (int index = 0; index < 5000000; index++) u += table[index];"
    build_model(job, "c", 200, 0.04, setup=setup, end=end)
    expected = job.run_reference()
    agents = []
    for index in range(2):
        directory = job.root / f"node{index}"
        agents.append(
            job.start_model_agent(
                *("--cache-memory", "65MB", "--cache-directory", directory / "disk"),
                *("--checkpoint-interval", "500ms", "--store-interval", "1h"),
                prefix=create_disk_prefix(directory, "2m"),
            )
        )
    status = job.wait_for_step(100, "committed_step")
    assert read_records(job)[-1]["commits"][0]["level"] == "memory"
    (rank,) = gated.list_rank_processes(job, gated.find_node(status, 1))
    rank.kill()
    job.assert_output(agents[0], expected)
    assert "corrupt" not in read_messages(agents)


def start_agents_without_disk(job, agent_count, cache_memory, *options):
    """Start agents with `STATE_BYTES` each, and a flush that outlasts several commits."""
    require_mount_namespaces()
    build_field_model(job, STATE_BYTES // 10**6)
    agents = []
    for index in range(agent_count):
        directory = job.root / f"node{index}"
        agents.append(
            job.start_model_agent(
                *("--nodes", 4, "--flush-bandwidth", "500kB/s"),
                *("--cache-memory", cache_memory, "--cache-directory", directory / "disk"),
                *("--checkpoint-interval", "2s", "--store-interval", "2s", *options),
                prefix=create_disk_prefix(directory, "2m"),
            )
        )
    return agents


def assert_notice_ends_no_other_agent(agents, status, expected_message):
    node = next(node for node in status.nodes if node.ranks and not node.is_coordinator)
    warned = find_agent(agents, node)
    warned.process.terminate()
    others = [agent for agent in agents if agent is not warned]
    assert poll_until(lambda: expected_message in read_messages(agents)), read_messages(agents)
    assert not any(agent.has_exited() for agent in others), read_messages(others)
    assert not re.findall("revoking|evicting", read_messages(agents))


@with_cache_sizes
def test_notice_without_spare_fits_in_documented_cache(job, cache_memory):
    agents = start_agents_without_disk(job, 4, cache_memory, "--notice", "8s")
    status = job.wait_for_step(200, "committed_step")
    assert_notice_ends_no_other_agent(agents, status, "outlived its notice")


@with_cache_sizes
def test_takeover_in_store_outage_fits_in_documented_cache(job, cache_memory):
    """A spare is ready. The nodes hold the flush, the commit and the pending commit."""
    start_file_server(job)
    server = job.commands[-1]
    agents = start_agents_without_disk(job, 5, cache_memory)
    status = job.wait_for_step(200, "committed_step")
    require_precondition(len(status.nodes) == 5, "the spare has joined")
    server.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    assert_notice_ends_no_other_agent(agents, status, "took over")


@with_control
def test_replacement_with_small_disk_does_not_stop_job(job, has_fault):
    """The first of two spares has a work directory of 448 KiB."""
    job.write_program(
        step='(output_directory / f"frame_{comm.rank}").write_bytes(bytes(2 * step**2))',
        step_count=500,
        is_held=True,
    )
    options = ("--checkpoint-interval", "1s")
    agents = [job.start_model_agent(*options) for _ in range(2)]
    job.wait_for_step(5)
    (directory := job.root / "disk").mkdir()
    script = f'mount -t tmpfs -o size={"448k" if has_fault else "64m"} none "$0" && exec "$@"'
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c", script, directory)
    job.start_model_agent(*options, "--work-directory", directory, "--node-id", "a", prefix=prefix)
    job.start_model_agent(*options)
    status = job.wait_for_status(
        lambda item: len(item.nodes) == 4 and item.step > 100, "both spares join"
    )
    coordinator_pid = next(node.pid for node in status.nodes if node.is_coordinator)
    warned_agent, survivor = sorted(agents, key=lambda agent: agent.pid == coordinator_pid)
    warned_agent.process.terminate()
    job.gates.release()
    assert survivor.wait(240) == 0, survivor.describe_result()
