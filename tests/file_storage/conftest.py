import asyncio
import inspect
import uuid

import pytest

from tests.file_storage.harness import Job
from tests.store.conftest import file_server, minio, shared_minio
from tests.store.minio import BUCKET
from tideover.store.directory import DirectoryStore
from tideover.store.location import open_store

__all__ = ["file_server", "minio", "shared_minio"]


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run a coroutine test, and fail it for an exception of the agent's background tasks."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    job = pyfuncitem.funcargs["job"]

    async def run_test():
        try:
            await pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names})
        finally:
            await job.close()

    asyncio.run(run_test())
    assert not job.errors
    return True


@pytest.fixture
def store(request, tmp_path):
    match getattr(request, "param", "directory"):
        case "directory":
            store = DirectoryStore(tmp_path / "launch" / "store")
            store.create_root()
            return store
        case "file_server":
            return request.getfixturevalue("file_server").open_store()
        case "s3":
            request.getfixturevalue("minio")
            return open_store(f"s3://{BUCKET}", uuid.uuid4().hex)


@pytest.fixture
def job(tmp_path, store):
    return Job(tmp_path, store)
