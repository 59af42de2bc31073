import pytest


@pytest.fixture(autouse=True)
def require_kernel_support(kernel_support):
    """Every test here runs a job."""
