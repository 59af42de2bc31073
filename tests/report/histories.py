"""Synthetic histories."""

import itertools
import random

from tideover.analysis.event_index import group_by
from tideover.protocol import history
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Outcome, Record
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import EventLogWriter
from tideover.store.location import open_store

START_TIME = 1_800_000_000.0
CHECKPOINT_SECONDS = 30
NODE_COUNT = 1000
JOB_SECONDS = 5 * 86400


def generate_fleet_history(logged_group_count, sample_step_count=1):
    """Return a job with 1 s steps and a reclaim per 154 s, 5% of them without notice.

    Only `logged_group_count` groups record each checkpoint, and the step is sampled every
    `sample_step_count` steps. These set the number of entries.
    """
    generator, entries, node_indices = random.Random(1), [], itertools.count()

    def record(entry_type, time, node_id, *values):
        entries.append(entry_type(*values, time=START_TIME + time, node_id=node_id))

    def start_node(time):
        index = next(node_indices)
        node_id = f"ip-10-0-{index // 250}-{index % 250}-{generator.getrandbits(24):06x}"
        record(history.NodeStarted, time, node_id, index, f"zone-{index % 4}", 600)
        return node_id

    def resume(groups, time, position, step):
        for group in groups:
            values = ((1, 0), (1, 0, generation), position, step)
            record(history.Resumed, time, hosts[group], hosts[group], group, *values)

    hosts = [start_node(0) for _ in range(NODE_COUNT)]
    logged_groups = range(logged_group_count)
    time, step, generation = 200.0, 1, 0
    resume(range(NODE_COUNT), time, "launch", step)
    index = 0
    while time < JOB_SECONDS:
        index += 1
        for _ in range(CHECKPOINT_SECONDS // sample_step_count):
            time, step = time + sample_step_count, step + sample_step_count
            record(history.StepReached, time, hosts[0], hosts[0], 0, step, 1.0)
        time, position = time + 0.6, f"1-0-{index}"
        has_reclaim = index >= 5 and generator.random() <= (CHECKPOINT_SECONDS + 1) / 154
        for group in logged_groups:
            host = hosts[group]
            record(history.Captured, time, host, host, group, position, step, has_reclaim, 0.6)
            record(history.BundleHeld, time, host, position, group, "0" * 32, "capture")
            record(history.BundleReleased, time, host, f"1-0-{index - 1}", group, False)
        level = "store" if index % 150 == 0 else "memory"
        record(history.RecordAppended, time, hosts[0], index, "commit", position, step, level)
        if not has_reclaim:
            continue
        group = generator.randrange(NODE_COUNT)
        source, target = hosts[group], start_node(time - 100)
        hosts[group] = target
        if generator.random() < 0.95:
            record(history.NoticeReceived, time - 30, source, 120)
            time += generator.uniform(0.2, 2)
            record(history.TakeoverFinished, time, hosts[0], group, source, target, step, "live")
            record(history.NodeExited, time + 1, source, "dismissed")
        else:
            lost_step_count = generator.randrange(CHECKPOINT_SECONDS)
            time, generation = time + lost_step_count, generation + 1
            record(history.StepReached, time, hosts[0], hosts[0], 0, step + lost_step_count, 1.0)
            record(history.NodeKilled, time, "launcher", source)
            record(history.RecoveryStarted, time + 5, hosts[0], f"{source} was lost")
            record(history.Problem, time + 5, hosts[0], f"the agent did not run for {index % 9} s")
            time += generator.uniform(15, 25)
            record(history.RecoveryFinished, time, hosts[0], "rollback", step)
        resume({group, *logged_groups}, time, position, step)
    record(history.JobEnded, time + 60, hosts[0], Outcome("finished"))
    for host in hosts:
        record(history.NodeExited, time + 60, host, "finished")
    return sorted(entries, key=lambda entry: entry.time)


def write_job(directory, job_name, entries, outcome):
    """Create a job with `entries`, in one batch per minute."""
    store = open_store(str(directory), job_name, create=True)
    log = CommitLog(store)
    job = JobDescription(
        format_version=FORMAT_VERSION, job_id="id", group_count=1, group_size=1, identity={}
    )
    tail = log.append(Record(index=0, kind="job", job=job))
    if outcome:
        log.append(tail.with_outcome(outcome))
    writer = EventLogWriter(store, "launcher")
    for batch in group_by(entries, lambda entry: entry.time // 60).values():
        for entry in batch:
            writer.add(entry)
        writer.flush()
