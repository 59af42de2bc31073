"""The reader of `/dev/fuse` at the end of its connection."""

import asyncio
import errno
import os
from unittest.mock import Mock, patch

import pytest

from tideover.filesystem.device import FuseDevice


@pytest.mark.parametrize("code", [errno.ENODEV, errno.ECONNABORTED], ids=errno.errorcode.get)
def test_end_of_the_connection_removes_the_reader_and_is_no_error(code):
    async def read_after_the_end(descriptors):
        loop, device = asyncio.get_running_loop(), FuseDevice(descriptors, Mock(), Mock())
        loop.add_reader(descriptors[0], device.read_requests)
        with patch("os.readv", side_effect=OSError(code, os.strerror(code))):
            device.read_requests()
        assert not loop.remove_reader(descriptors[0])

    descriptors = os.pipe()
    try:
        asyncio.run(read_after_the_end(descriptors))
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
