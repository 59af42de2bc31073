import threading

import pytest

from examples.mock_metadata import MetadataServer


@pytest.fixture
def start_metadata_server():
    """Every test that sets a notice source must also set the URL of one of these servers."""
    servers = []

    def start_server(zone="zone-a"):
        servers.append(MetadataServer(zone=zone))
        threading.Thread(target=servers[-1].serve_forever, args=(0.01,)).start()
        return servers[-1]

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()
