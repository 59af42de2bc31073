"""The command's files and errors."""

import pytest

from tests.harness.driver import JOB_NAME
from tests.report.histories import write_job
from tideover.cli import report
from tideover.errors import TideoverError
from tideover.protocol import history
from tideover.protocol.records import Outcome


@pytest.fixture
def write_report(tmp_path, monkeypatch):
    monkeypatch.setattr("gc.disable", lambda: None)
    monkeypatch.delenv("TIDEOVER_TOKEN", raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.chdir(tmp_path)
    entries = [history.NodeStarted(1, "domain", 600, time=1, node_id="a")]
    write_job("store", JOB_NAME, entries, Outcome("failed", "first" + "x" * 100_000 + "last"))
    return lambda **options: report.write_report(store="store", **options)


def test_failed_job_needs_no_token_and_its_report_can_be_replaced(write_report, tmp_path):
    write_report()
    write_report()
    html = (tmp_path / "job-report.html").read_text(encoding="utf-8")
    assert ">failed</span>" in html
    assert ">firstx" in html and "xlast<" in html and "characters omitted" in html


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("model.py", "is not a tideover report"),
        ("store", "is not a tideover report"),
        ("missing/page.html", "does not exist"),
    ],
)
def test_invalid_output_is_refused(write_report, tmp_path, name, message):
    (tmp_path / "model.py").write_text("import tideover\n")
    with pytest.raises(TideoverError, match=message):
        write_report(output=tmp_path / name)
    assert (tmp_path / "model.py").read_text() == "import tideover\n"


def test_unknown_job_writes_nothing(write_report, tmp_path):
    with pytest.raises(TideoverError, match="other"):
        write_report(job="other")
    assert not list(tmp_path.glob("*.html"))
