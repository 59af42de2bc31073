"""EXT-1, CORE-104: no freeze can end a page fault inside a system call that waits for the store."""

from tests.faults import test_file_waits as file_waits

COMPARISON = 'assert mapping[:] == b"".join(blocks)'
WRITE = "assert os.write(os.pipe()[1], memoryview(mapping)[:4096]) == 4096"


def test_page_fault_of_a_call_does_not_fail_the_job(job, monkeypatch):
    assert COMPARISON in file_waits.MAPPING_SOURCE
    source = file_waits.MAPPING_SOURCE.replace(COMPARISON, f"{WRITE}; {COMPARISON}")
    monkeypatch.setattr(file_waits, "MAPPING_SOURCE", source)
    file_waits.test_wait_for_the_store_that_no_freeze_can_end_does_not_fail_the_job(
        job, "page_fault"
    )
