"""KB-5: a chunk that is damaged in the store is repaired, or computed again."""

import random
import re

import pytest

from tests.harness.chunks import get_only_chunk_key, has_chunk, list_chunk_keys
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import list_store_steps, require_success

FIELD = random.Random(0).randbytes(1 << 19)
WRITE_FIELD = """
if step == 5 and comm.rank == 1:
    import random
    (output_directory / "field").write_bytes(random.Random(0).randbytes(1 << 19))
"""
COPY_FIELD = """
if comm.rank == 0:
    (output_directory / "result").write_bytes((output_directory / "field").read_bytes()[::-1])
"""
OPTIONS = ("--spares", 0, "--store-interval", "1h")


def wait_for_publication(job):
    """Add store checkpoints until the field is in its chunk and in output/, and in no piece."""

    def is_only_published():
        require_success(job.try_command("checkpoint"), "the store has a checkpoint")
        keys = (key for key in job.store.list_keys("checkpoints") if key.endswith(".piece"))
        is_in_piece = any(FIELD in (job.store.get(key) or b"") for key in keys)
        is_published = job.store.get("output/field") == FIELD
        return is_published and has_chunk(job.store, FIELD) and not is_in_piece

    job.wait_until(is_only_published, "the upload and the publication of the field")


def stop_and_damage_chunk(job, end):
    """Leave intact only the published copy of the field. Return the expected output."""
    job.write_program(step=WRITE_FIELD + WAIT_FOR_GATE, end=end)
    job.step_seconds = 0
    expected, launcher = job.run_reference(), job.start_model(*OPTIONS)
    job.wait_for_step(30)
    wait_for_publication(job)
    job.run_command("stop")
    launcher.wait()
    job.store.put(get_only_chunk_key(job.store, FIELD), FIELD[::-1])
    return expected


def test_chunk_is_repaired_from_the_published_file(job):
    expected = stop_and_damage_chunk(job, COPY_FIELD)
    job.assert_output(launcher := job.start_model(*OPTIONS), expected)
    assert "revoking" not in launcher.stderr
    assert has_chunk(job.store, FIELD)


@pytest.mark.parametrize("reader", ["program", "running_publication", "final_publication"])
def test_lost_chunk_is_computed_again(job, reader):
    expected = stop_and_damage_chunk(job, COPY_FIELD if reader == "program" else "")
    # A running job publishes a file again only if its size differs.
    job.store.put("output/field", b"" if reader == "running_publication" else FIELD[::-1])
    launcher = job.start_model(*OPTIONS, "--checkpoint-interval", "1s")
    if reader == "running_publication":
        job.wait_until(lambda: job.store.get("output/field") == FIELD, "the field's publication")
    job.assert_output(launcher, expected)
    assert "no other copy is left" in launcher.stderr
    assert has_chunk(job.store, FIELD)
    job.check_history()  # OPS-403: it took the revocations for violations.


@pytest.mark.parametrize("end", [COPY_FIELD, ""], ids=["program", "final_publication"])
def test_job_with_an_imported_start_resumes_once_its_lost_chunk_is_restored(job, end):
    """OPS-406."""
    job.write_program(step=WRITE_FIELD, step_count=10)
    job.step_seconds, source = 0, ("--store", job.store_location, "--job", "source")
    launcher = job.start_tideover("run", *source, *OPTIONS, *job.list_model_arguments())
    require_success(launcher, "the source finishes")
    job.write_program(step=WAIT_FOR_GATE, end=end)
    options = (*OPTIONS, "--restart-from", "source", "--state-only")
    launcher = job.start_model(*options)
    job.wait_for_step(30)
    wait_for_publication(job)
    job.run_command("stop")
    launcher.wait()
    for key in ("output/field", chunk_key := get_only_chunk_key(job.store, FIELD)):
        job.store.put(key, FIELD[::-1])
    job.gates.release()
    launcher = job.start_model(*options)
    assert launcher.wait() == 1
    assert f"{chunk_key} is " in launcher.stderr
    job.store.put(chunk_key, FIELD)
    require_success(job.start_model(*options), "the job resumes")
    assert job.store.get("output/field") == FIELD


def test_final_publication_repairs_a_chunk_from_the_cache(job):
    """OPS-404"""
    job.write_program(step=WRITE_FIELD + WAIT_FOR_GATE)
    job.step_seconds = 0
    expected, launcher = job.run_reference(), job.start_model(*OPTIONS)
    job.wait_for_step(30)
    wait_for_publication(job)
    for key in ("output/field", get_only_chunk_key(job.store, FIELD)):
        job.store.put(key, FIELD[::-1])
    job.assert_output(launcher, expected)
    assert "revoking" not in launcher.stderr


def test_lost_chunk_falls_back_to_an_earlier_kept_checkpoint(job):
    step = """
import random
field_path = output_directory / "field"
if comm.rank == 1 and not field_path.exists() and gate.is_open(0):
    field_path.write_bytes(random.Random(0).randbytes(1 << 19))
"""
    job.write_program(step=step + WAIT_FOR_GATE, end=COPY_FIELD)
    job.step_seconds, options = 0, (*OPTIONS, "--keep", 100)
    expected, launcher = job.run_reference(), job.start_model(*options)
    job.wait_for_step(30)
    job.run_command("checkpoint")
    kept_step = min(list_store_steps(job))
    job.gates.open_count = 1
    job.wait_until(
        lambda: job.run_command("checkpoint") and has_chunk(job.store, FIELD), "the field"
    )
    for command in ("checkpoint", "checkpoint", "stop"):
        job.run_command(command)
    launcher.wait()
    chunk_keys = list_chunk_keys(job.store, FIELD)
    assert chunk_keys
    for key in (*job.store.list_keys("checkpoints"), "output/field", *chunk_keys):
        if FIELD in (data := job.store.get(key) or b""):
            job.store.put(key, data.replace(FIELD, FIELD[::-1]))
    job.assert_output(launcher := job.start_model(*options), expected)
    assert int(re.findall(r"continues from step (\d+)", launcher.stderr)[-1]) >= kept_step
