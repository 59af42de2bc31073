"""A rollback cannot leave native code with a stream of a file that it has deleted."""

import ctypes

import pytest

from tideover.rank.libraries.open_logs import STREAM_PREFIX, OpenLogs
from tideover.rank.mpi.creations import RelaunchRequiredError


def test_rollback_to_before_the_creation_of_an_open_log_needs_a_relaunch(tmp_path):
    address = OpenLogs(str(tmp_path)).open_stream(f"{STREAM_PREFIX}late.log")
    try:
        OpenLogs(str(tmp_path)).check_rollback()
        (tmp_path / "late.log").unlink()
        with pytest.raises(RelaunchRequiredError, match=r"late\.log"):
            OpenLogs(str(tmp_path)).check_rollback()
    finally:
        ctypes.CDLL(None).fclose(ctypes.c_void_p(address))
