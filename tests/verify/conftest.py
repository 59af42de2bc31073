from tests.end_to_end.conftest import job

__all__ = ["job"]
