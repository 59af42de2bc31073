import pytest

from tideover.errors import ProgramError
from tideover.rank.failures import describe_failure
from tideover.rank.mpi.install import create_serial_world


@pytest.mark.parametrize("call", [lambda comm: comm.send(1, 5), lambda comm: comm.recv(source=0)])
def test_traceback_of_a_communication_error_has_only_the_frames_of_the_program(call):
    with pytest.raises(ProgramError) as caught:
        call(create_serial_world())
    text = describe_failure(caught.value)
    assert __file__ in text
    assert "tideover/rank/mpi" not in text
    assert "tideover/transport" not in text
