"""When an agent writes its `--summary`."""

import json
from types import SimpleNamespace

import pytest

from tests.report.histories import write_job
from tideover.agent.main import EXIT_NOT_FINISHED
from tideover.cli.agent import _write_summary
from tideover.protocol.records import Outcome


@pytest.mark.parametrize(
    ("outcome", "exit_code"),
    [(Outcome("finished"), 0), (Outcome("stopped"), EXIT_NOT_FINISHED), (None, EXIT_NOT_FINISHED)],
)
def test_summary_is_written_only_after_the_job_has_ended(tmp_path, capfd, outcome, exit_code):
    write_job("store", "job", [], outcome)
    path = tmp_path / "summary.json"
    settings = SimpleNamespace(store_location="store", job_name="job", token="token")
    _write_summary(path, settings, exit_code)
    if outcome:
        assert json.loads(path.read_text())["state"] == outcome.state
    else:
        assert not path.exists()
        assert "left before the job ended" in capfd.readouterr().err
