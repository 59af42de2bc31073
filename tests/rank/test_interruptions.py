import contextlib

from tideover.rank import interruptions
from tideover.rank.write_detector import WriteDetector


def test_descriptor_of_write_detector_forces_no_new_process():
    expected = interruptions._list_open_files()
    with contextlib.closing(WriteDetector(lambda: 0)):
        assert interruptions._list_open_files() == expected
