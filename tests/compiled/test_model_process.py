"""The driver's event loop after the model's process has ended."""

import os
import selectors
import subprocess
from unittest.mock import Mock

import pytest

from tideover.rank.compiled.client_model import ClientModel
from tideover.rank.compiled.model_process import Launch, ModelFailure
from tideover.rank.compiled.open_files import check_open_files
from tideover.rank.compiled.settings import ModelSettings


def test_exit_is_reported_once_so_that_it_cannot_starve_the_agent(tmp_path):
    with selectors.DefaultSelector() as selector:
        specification = Mock(rank=0, rank_count=1, group_size=1)
        link = Mock(selector=selector, world_id="world")
        model = ClientModel(
            Launch(specification, link, ["true"], tmp_path, dict(os.environ), Mock()), None, Mock()
        )
        while not model.has_ended:
            selector.select()[0][0].data()

        assert selector.select(0) == []

        model.kill()
        assert not selector.get_map()


def test_open_file_of_a_dying_model_is_a_crash_and_no_program_error(tmp_path):
    (tmp_path / "history").touch()
    with subprocess.Popen(["true"]) as process:
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        model = Mock(pid=process.pid, has_flushed=lambda _: False)
        model.list_writable_files.return_value = [tmp_path / "history"]

        with pytest.raises(ModelFailure):
            check_open_files(model, tmp_path, ModelSettings(), 1, 0)
