"""The driver's event loop after the model's process has ended."""

import os
import selectors
from unittest.mock import Mock

from tideover.rank.compiled.client_model import ClientModel
from tideover.rank.compiled.model_process import Launch


def test_exit_is_reported_once_so_that_it_cannot_starve_the_agent(tmp_path):
    with selectors.DefaultSelector() as selector:
        specification = Mock(rank=0, rank_count=1, group_size=1)
        link = Mock(selector=selector, world_id="world")
        model = ClientModel(Launch(specification, link, ["true"], tmp_path, dict(os.environ)), None)
        while not model.has_ended:
            selector.select()[0][0].data()

        assert selector.select(0) == []

        model.kill()
        assert not selector.get_map()
