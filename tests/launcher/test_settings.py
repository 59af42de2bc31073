import pytest

from tests.launcher.fake_cluster import create_settings


@pytest.mark.parametrize(
    ("group_count", "expected"),
    [(64, {}), (1000, {"TOKIO_WORKER_THREADS": "4"}), (5000, {"TOKIO_WORKER_THREADS": "1"})],
)
def test_store_clients_of_a_large_cluster_have_few_threads(group_count, expected):
    assert create_settings(group_count=group_count).get_store_environment(32) == expected
