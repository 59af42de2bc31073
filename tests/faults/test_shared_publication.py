"""The loss of a node while the groups publish the parts of one large file."""

import threading
import time

import pytest

from tests.harness.commands import assert_equal_files, wait_until
from tideover.filesystem.publication.progress import SAVE_INTERVAL_SECONDS


@pytest.mark.parametrize("lost_index", [0, 1])
def test_loss_of_a_publisher_does_not_restart_a_large_file(job, s3, lost_index):
    """EXT-8. Each group has six parts. It records its first, and its last waits for the loss."""
    end = """
    if comm.rank == 0:
        (output_directory / "restart").write_bytes(np.random.default_rng(0).bytes(96 << 20))
    """
    job.write_program(end=end, step_count=5)
    expected = job.run_reference()
    is_lost, part_numbers, upload_ids, recording_shares = threading.Event(), [], set(), set()

    def delay_request(request):
        if request.key.endswith("output/restart") and request.method == "PUT":
            part_numbers.append(number := int(request.query["partNumber"]))
            upload_ids.add(request.query["uploadId"])
            if number in (1, 7):
                time.sleep(SAVE_INTERVAL_SECONDS)
            if number in (6, 12):
                is_lost.wait()
        response = s3.forward_request(request)
        if request.method == "PUT" and "/progress/" in request.key:
            recording_shares.add(request.key.split("/")[-2])
        return response

    s3.handle_request = delay_request
    options = ("--nodes", 2, "--checkpoint-interval", "5m")
    agents = [job.start_model_agent(*options) for _ in range(2)]
    try:
        wait_until(lambda: len(recording_shares) == 2, "the progress of both groups")
        agents.pop(lost_index).kill()
    finally:
        is_lost.set()
    agents.append(job.start_model_agent(*options))
    assert agents[0].wait() == 0, agents[0].describe_result()
    assert_equal_files(job.read_output(), expected)
    assert set(part_numbers) == set(range(1, 13))
    assert len(upload_ids) == 1
    assert sum(number not in (6, 12) for number in part_numbers) <= 10 + 4
