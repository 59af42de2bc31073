import contextlib

import pytest

from tests.namespaces.harness import SandboxDriver


@pytest.fixture
def driver(kernel_support, tmp_path):
    """The driver of a sandbox without a file server."""
    with contextlib.closing(SandboxDriver(tmp_path)) as instance:
        yield instance.enter()


@pytest.fixture
def file_driver(kernel_support, tmp_path):
    """The driver of a sandbox whose root is a FUSE mount."""
    with contextlib.closing(SandboxDriver(tmp_path)) as instance:
        yield instance.enter(has_file_server=True)
