"""Responses with a successful status and a wrong body."""

import itertools

import pytest

from tests.harness.commands import TIDEOVER, require_precondition
from tests.harness.loopback_s3 import Response, create_error
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import require_success, run_until_stopped, with_control
from tests.store.servers import create_error_response
from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Outcome, Record
from tideover.store.checkpoints import CheckpointStore, PieceEntry
from tideover.store.commit_log import CommitLog
from tideover.store.digests import compute_piece_digest

NO_SPARES = ("--spares", 0)
FREQUENT_CHECKPOINTS = ("--checkpoint-interval", "0.5s")
WRITE_GRID_IN_STEP_5 = """
if step == 5:
    (output_directory / f"grid_{comm.rank}.txt").write_text(f"grid {comm.rank}" * 100)
"""


def assert_no_revocation(command, saved_step):
    lines = [line for line in command.stderr.splitlines() if "revok" in line]
    assert not lines, f"`stop` confirmed step {saved_step} in the store, but: {lines}"


def is_multipart_completion(request):
    return request.method == "POST" and "uploadId" in request.query


def create_failed_completion(has_empty_body):
    """S3 sends status 200 before it assembles the parts. An aborted request has no body."""
    return Response(200) if has_empty_body else create_error(200, "InternalError")


@with_control
def test_final_output_survives_empty_multipart_response(job, s3, has_fault):
    """STORE-2. The control gets an error document with status 200."""
    end = 'np.save(output_directory / f"field_{comm.rank}.npy", np.resize(state["u"], 1_200_000))'
    job.write_program(end=end, step_count=20)
    expected = job.run_reference()
    requests = s3.intercept_once(
        lambda request: is_multipart_completion(request) and request.key.endswith("field_0.npy"),
        lambda request: create_failed_completion(has_fault),
    )
    job.assert_output(job.start_model(*NO_SPARES), expected)
    require_precondition(requests, "the output file is uploaded in parts")


@with_control
def test_store_checkpoint_survives_empty_multipart_response(job, s3, has_fault):
    """STORE-2. The control gets an error document with status 200."""
    job.write_program(setup='state["field"] = np.arange(1_200_000.0)', step=WAIT_FOR_GATE)
    expected = job.run_reference()
    requests = s3.intercept_once(
        lambda request: is_multipart_completion(request) and request.key.endswith(".pages"),
        lambda request: create_failed_completion(has_fault),
    )
    options = (*NO_SPARES, "--store-interval", "1h")
    saved_step = run_until_stopped(job, *options)
    require_precondition(requests, "a piece is uploaded in parts")
    job.gates.release()
    job.assert_output(launcher := job.start_model(*options), expected)
    assert_no_revocation(launcher, saved_step)


@with_control
@pytest.mark.parametrize("directory_name", ["checkpoints", "chunks"])
def test_one_corrupt_download_revokes_no_intact_checkpoint(job, s3, directory_name, has_fault):
    """STORE-8. One bit of one response is inverted. The stored object is intact."""
    job.write_program(step=WRITE_GRID_IN_STEP_5 + WAIT_FOR_GATE)
    expected = job.run_reference()
    options = (*NO_SPARES, *FREQUENT_CHECKPOINTS, "--store-interval", "1h")
    saved_step = run_until_stopped(job, *options)

    def is_download(request):
        is_data = f"/{directory_name}/" in request.key and not request.key.endswith(".json")
        return request.method == "GET" and is_data

    def corrupt_response(request):
        response = s3.forward_request(request)
        body = bytearray(response.body)
        body[len(body) // 2] ^= has_fault
        return Response(response.status, bytes(body), response.headers)

    requests = s3.intercept_once(is_download, corrupt_response)
    job.gates.release()
    job.assert_output(launcher := job.start_model(*options), expected)
    require_precondition(requests, f"the resume downloads from {directory_name}/")
    assert_no_revocation(launcher, saved_step)


@with_control
def test_clean_keeps_needed_chunks_after_failed_listing(job, s3, has_fault):
    """STORE-10. One listing gets an error document with status 200. The control's has 500."""
    job.write_program(
        step=WRITE_GRID_IN_STEP_5,
        end="""
        path = output_directory / f"grid_{comm.rank}.txt"
        path.rename(path.with_suffix(".done"))
        """,
        step_count=60,
    )
    require_success(job.start_model(*NO_SPARES, *FREQUENT_CHECKPOINTS), "the job finishes")
    requests = s3.intercept_once(
        lambda request: "/checkpoints/" in request.query.get("prefix", ""),
        lambda request: create_error(200 if has_fault else 500, "InternalError"),
    )
    job.try_command("clean")
    require_precondition(requests, "`clean` lists the checkpoints")
    options = ("--store", job.store_location, "--job", "next", "--restart-from", "job", *NO_SPARES)
    command = job.start_process(TIDEOVER, "run", *options, "model.py", job.step_seconds)
    assert command.wait() == 0, command.describe_result()


@pytest.mark.parametrize(
    "response", [(200, b""), (200, b"<html></html>"), create_error_response(200, "InternalError")]
)
def test_other_document_is_not_an_empty_listing(open_bucket, mock_s3, response):
    store = open_bucket(mock_s3)
    store.put("a/b", b"1")
    responses = iter([response])
    mock_s3.intercept = lambda request: next(responses, None)
    assert store.list_keys("a") == ["a/b"]
    mock_s3.intercept = lambda request: response
    with pytest.raises(StoreError, match="cannot list"):
        store.list_directories("")


def test_piece_is_corrupt_only_if_repeated_reads_agree(open_bucket, mock_s3):
    checkpoints, key = CheckpointStore(open_bucket(mock_s3), "id"), ("1-1-1", 0)
    arguments = (key, 0, memoryview(bytearray(1)), compute_piece_digest(memoryview(b"x")), int)
    counter = itertools.count()

    def replace_pieces(get_data):
        mock_s3.intercept = lambda request: (
            (200, get_data()) if request.key.endswith(".piece") else None
        )

    replace_pieces(lambda: b"%d" % next(counter))
    with pytest.raises(StoreError, match="different bytes"):
        checkpoints.download_piece(*arguments)
    replace_pieces(lambda: b"y")
    with pytest.raises(CorruptDataError, match="does not match its digest"):
        checkpoints.download_piece(*arguments)


@pytest.mark.parametrize("response", [(200, b"["), create_error_response(404, "NoSuchKey")])
def test_index_is_read_again_after_one_wrong_response(open_bucket, mock_s3, response):
    checkpoints, key = CheckpointStore(open_bucket(mock_s3), "id"), ("1-1-1", 0)
    checkpoints.write_index(key, entries := [PieceEntry(1, "digest")])
    responses = iter([response])
    mock_s3.intercept = lambda request: next(responses, None)
    assert checkpoints.read_index(key) == entries


@pytest.mark.parametrize("index", [0, 1])
def test_record_with_one_changed_bit_is_not_accepted(open_bucket, mock_s3, index):
    store = open_bucket(mock_s3)
    job = JobDescription(
        format_version=FORMAT_VERSION, job_id="bbbb", group_count=1, group_size=1, identity={}
    )
    first = CommitLog(store).append(Record(index=0, kind="job", job=job))
    records = [first, CommitLog(store).append(first.with_outcome(Outcome("stopped", "bbbb")))]
    key = sorted(mock_s3.objects)[index]
    response = (200, mock_s3.objects[key].data.replace(b'"bbbb"', b'"bbbc"'))
    responses = iter([response])
    mock_s3.intercept = lambda request: next(responses, None) if request.key == key else None
    assert CommitLog(store).read_all() == records
    responses = itertools.repeat(response)
    with pytest.raises(CorruptDataError, match="checksum"):
        CommitLog(store).read_all()
