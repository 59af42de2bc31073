import contextlib

import pytest

from tests.namespaces.harness import SandboxDriver


@pytest.fixture
def driver(kernel_support, tmp_path):
    """A driver that has not entered its sandbox yet."""
    with contextlib.closing(SandboxDriver(tmp_path)) as instance:
        yield instance
