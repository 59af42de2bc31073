"""What an installed package keeps between steps is saved, even if it reaches only the output."""

from textwrap import dedent

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim

PHYSICS_SOURCE = """
    import numpy as np

    call_count, total, history = 0, np.zeros(4), []

    def accumulate(u):
        global call_count
        call_count += 1
        total[:] += u
        history.append(float(u[0]))

    class Diagnostics:
        instance_sum = 0.0

        def __init__(self, comm, path):
            self.comm, self.log, self.peak = comm, open(path, "w"), 0.0

        def update(self, u):
            Diagnostics.instance_sum += u[1]
            self.peak = max(self.peak, u[0] % 17)

        def close(self):
            print(call_count, total, history, Diagnostics.instance_sum, self.peak, file=self.log)
            self.log.close()
    """
CACHE_SOURCE = """
    import functools, operator

    loaded_month = forcing = None

    def get_forcing(month):
        global loaded_month, forcing
        if month != loaded_month:
            loaded_month, forcing = month, functools.partial(operator.itemgetter(0), [month])
        return forcing()
    """


def install_package(sandbox, source, is_from_source):
    """Create the files that pip would for `physics`, from a directory or from an index."""
    directory = sandbox.root / "site-packages"
    (directory / "physics").mkdir(parents=True)
    (directory / "physics" / "__init__.py").write_text(dedent(source))
    (metadata := directory / "physics-1.0.dist-info").mkdir()
    (metadata / "METADATA").write_text("Name: physics\nVersion: 1.0\n")
    (metadata / "RECORD").write_text("physics/__init__.py,,\n")
    if is_from_source:
        (metadata / "direct_url.json").write_text('{"url": "file:///physics", "dir_info": {}}')
    sandbox.environment["PYTHONPATH"] = str(directory)


@pytest.mark.parametrize("is_from_source", [True, False])
def test_variables_of_package_survive_reclaim(sandbox, is_from_source):
    install_package(sandbox, PHYSICS_SOURCE, is_from_source)
    sandbox.write_program(
        setup="""
        from physics import Diagnostics, accumulate
        diagnostics = Diagnostics(comm, output_directory / f"{comm.rank}.log")
        """,
        step='accumulate(state["u"])\ndiagnostics.update(state["u"])',
        end="diagnostics.close()",
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize("is_from_source", [True, False])
def test_cache_key_of_package_is_not_restored_without_its_value(sandbox, is_from_source):
    install_package(sandbox, CACHE_SOURCE, is_from_source)
    sandbox.write_program(
        setup="import physics", step='state["u"] += physics.get_forcing(step // 30)'
    )
    assert_survives_reclaim(sandbox)
