from tests.end_to_end.conftest import job as job
