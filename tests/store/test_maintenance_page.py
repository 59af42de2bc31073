"""obstore follows a gateway's redirect, and returns the page as the object."""

import pytest

from tests.store.servers import ScriptedServer
from tideover.errors import StoreError
from tideover.filesystem.content.chunks import download_chunk
from tideover.store.commit_log import CommitLog

READS = {
    "record": lambda store: CommitLog(store).read_job(),
    "chunk": lambda store: download_chunk(store, bytes(16)),
}


@pytest.mark.parametrize("name", READS)
def test_page_is_an_outage_and_no_damage(open_bucket, name):
    with (
        ScriptedServer([(200, b"<html>Back soon</html>")] * 20) as server,
        pytest.raises(StoreError, match="something other than the store"),
    ):
        READS[name](open_bucket(server))
