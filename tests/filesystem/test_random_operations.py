import pytest

from tests.filesystem.random_operations import VARIANTS, compare_operations


@pytest.mark.parametrize(("seed", "variant"), list(enumerate(VARIANTS)))
def test_operations_with_faults_equal_a_plain_directory(kernel_support, tmp_path, seed, variant):
    counts = compare_operations(tmp_path.resolve(), seed, 800, 3, variant)
    for name in ("rollback", "takeover", "rename", "link", "unlink", "write", "lock"):
        assert counts[name], name
