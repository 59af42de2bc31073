import pytest

from tests.filesystem.random_operations import compare_operations


@pytest.mark.parametrize(("seed", "is_private"), [(0, False), (1, False), (2, True)])
def test_operations_with_faults_equal_a_plain_directory(kernel_support, tmp_path, seed, is_private):
    counts = compare_operations(tmp_path.resolve(), seed, 800, 3, is_private)
    for name in ("rollback", "takeover", "rename", "link", "unlink", "write", "lock"):
        assert counts[name], name
