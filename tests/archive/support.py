"""Writes jobs of format 2 to a store without running them."""

import struct

import msgspec
from typer.testing import CliRunner

from tideover.archive.released.manifest import SECTION_HEADER, SECTION_MAGIC, Manifest
from tideover.archive.released.piece import PieceHeader, PieceLabel
from tideover.cli.main import app
from tideover.protocol.records import Commit, JobDescription, Record
from tideover.state.codec import encode_state
from tideover.store.checkpoints import CheckpointStore, PieceEntry, compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.digests import compute_piece_digest


def create_job(store, group_count, group_size=1, job_id="source-id"):
    job = JobDescription(
        format_version=2,
        job_id=job_id,
        group_count=group_count,
        group_size=group_size,
        identity={},
    )
    CommitLog(store).append(Record(index=0, kind="job", job=job))
    return job


def encode_piece(label, step, state):
    data = bytes(encode_state(state).pack())
    manifest, index = map(msgspec.msgpack.encode, (Manifest(), []))
    output = SECTION_HEADER.pack(SECTION_MAGIC, len(manifest), len(index)) + manifest + index
    header = PieceHeader(label, step, b"", b"", len(output), len(data), None)
    header = msgspec.msgpack.encode(header)
    suffix = struct.pack("<8sQ", b"TDPIECE\x01", len(header))
    sections = b"".join(item + bytes(-len(item) % 64) for item in (data, output))
    return memoryview(sections + header + suffix)


def commit_states(store, step, states, level="store", keep=None):
    """Commit one state per rank, and delete the checkpoints that this retires."""
    log = CommitLog(store)
    job, checkpoint_id, digests = log.read_job(), f"1-0-{step}", []
    checkpoints = CheckpointStore(store, job.job_id)
    for group in range(job.group_count):
        key, entries = (checkpoint_id, group), []
        for index in range(job.group_size):
            rank = group * job.group_size + index
            buffer = encode_piece(PieceLabel(job.job_id, checkpoint_id, rank), step, states[rank])
            entries.append(PieceEntry(len(buffer), compute_piece_digest(buffer)))
            checkpoints.upload_piece(key, index, buffer, entries[-1].digest, lambda size: None)
        checkpoints.write_index(key, entries)
        digests.append(compute_bundle_digest(key, entries))
    commit = Commit(
        checkpoint_id=checkpoint_id,
        step=step,
        level=level,
        is_final=False,
        digests=tuple(digests),
        holders=((),) * job.group_count,
        largest_group_bytes=0,
    )
    tail = log.append(log.read_tail().with_commit(commit, keep))
    kept_ids = [item.checkpoint_id for item in (*tail.commits, *tail.earlier)]
    checkpoints.delete_others(kept_ids, (1, 0, step))


def run_command(*arguments):
    """Return the standard output of a `tideover` command that runs in this process."""
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout
