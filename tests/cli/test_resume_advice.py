"""What `tideover status` says about resuming a failed job."""

import pytest
from msgspec.structs import replace

from tideover.admin.client import read_stored_status
from tideover.cli.status import format_status
from tideover.protocol.records import FORMAT_VERSION, JobDescription, JobFailure, Outcome, Record
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store


@pytest.mark.parametrize("is_permanent", [True, False])
def test_status_offers_no_resume_after_a_permanent_failure(tmp_path, is_permanent):
    store = open_store(str(tmp_path), "job", create=True)
    job = JobDescription(
        format_version=FORMAT_VERSION,
        job_id="0" * 32,
        group_count=1,
        group_size=1,
        identity={},
        cpu_features={},
    )
    log = CommitLog(store)
    tail = log.append(Record(index=0, kind="job", job=job))
    tail = replace(tail, failure=JobFailure("cause", is_permanent))
    log.append(tail.with_outcome(Outcome("failed", "cause")))
    text = format_status("job", read_stored_status(store))
    assert ("cannot be resumed" in text) == is_permanent
