"""OPS-216: a job's final publication leaves another job below its `output/` in place."""

from tideover.store.commit_log import JOB_KEY


async def test_final_publication_does_not_move_another_job(job):
    group = await job.start()
    await group.create_file("field", b"1")
    other = {"store/other/job.json": job.store.get(JOB_KEY), "store/other/chunks/a": b"2"}
    for path, data in (other | {"notes": b"3"}).items():
        job.store.put(f"output/{path}", data)
    await job.commit(is_final=True)
    assert job.read_files("unknown-output") == {"notes": b"3"}
    assert job.read_files() == other | {"field": b"1"}
