"""Objects with the interfaces of Boost's and astropy's, on which the project does not depend."""

import numpy as np
import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tideover.rank.outside.extension_objects import _ExtensionContent
from tideover.rank.outside.holders import WHOLE

TABLE_SOURCE = """
import collections
class Columns(collections.OrderedDict):
    pass
class Table:
    def __init__(self):
        self.columns = Columns(x=())
    def add_row(self, value):
        self.columns = Columns(x=(*dict.__getitem__(self.columns, "x"), value))
"""


class Histogram(np.ndarray):
    """Its buffer lacks the first and the last bin."""

    __module__ = "boost_histogram._core.hist"

    def view(self, has_overflow_bins):
        return self.base if has_overflow_bins else self


def test_overflow_bins_of_histogram_are_restored():
    bins, restored_bins = np.zeros(4), np.zeros(4)
    original, replacement = (
        _ExtensionContent("counts", "counts", Histogram(2, float, item, 8), is_assigned=False)
        for item in (bins, restored_bins)
    )
    bins += 1
    replacement.write(WHOLE, original.read(WHOLE))
    assert restored_bins.tolist() == bins.tolist()


@pytest.mark.xfail(reason="K24: a library's subclass of dict cannot be saved", strict=True)
def test_table_that_replaces_its_columns_survives_reclaim(sandbox):
    (directory := sandbox.root / "site-packages").mkdir()
    (directory / "catalogues.py").write_text(TABLE_SOURCE)
    sandbox.environment["PYTHONPATH"] = str(directory)
    sandbox.write_program(
        setup="import catalogues\ntable = catalogues.Table()",
        step="step in (30, 199) and table.add_row(step)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")
