"""The store's bandwidth after a notice to every node."""

import threading

from tests.harness.commands import TIMEOUT_SECONDS, require_precondition
from tests.harness.loopback_s3 import OUTPUT_PREFIX
from tests.harness.model import UNBOUNDED_STEP_COUNT


def test_publication_waits_for_the_upload_of_a_warned_node(job, s3):
    has_chunk, has_piece, may_store_piece, has_output = (threading.Event() for _ in range(4))

    def handle_request(request):
        if request.method == "PUT" and "/chunks/" in request.key and request.body == b"values":
            has_chunk.set()
            has_piece.wait(TIMEOUT_SECONDS)
        elif request.method == "PUT" and ".piece" in request.key and has_chunk.is_set():
            has_piece.set()
            may_store_piece.wait(TIMEOUT_SECONDS)
        elif request.method in ("PUT", "POST") and OUTPUT_PREFIX in request.key:
            has_output.set()
        return s3.forward_request(request)

    s3.handle_request = handle_request
    step = 'if step == 0: (output_directory / "frame").write_text("values")'
    job.write_program(step=step, step_count=UNBOUNDED_STEP_COUNT)
    agent = job.start_model_agent("--nodes=1", "--checkpoint-interval=5m", "--notice=5m")
    require_precondition(has_chunk.wait(TIMEOUT_SECONDS), "a publication starts")
    agent.process.terminate()
    require_precondition(has_piece.wait(TIMEOUT_SECONDS), "the evacuation starts")
    is_published_early = has_output.wait(2)
    may_store_piece.set()
    assert not is_published_early
    assert has_output.wait(TIMEOUT_SECONDS)
