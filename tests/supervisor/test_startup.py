"""A keeper whose sandbox fails ends without a traceback, whenever the agent closes the channel."""

import select
import socket
import subprocess
import sys

import pytest

from tideover.support.channel import create_socket_pair, send_message

KEEPER = """
import socket, sys
from tideover.errors import ConfigurationError
from tideover.supervisor import messages, startup
import msgspec

def refuse_sandbox(*arguments):
    raise ConfigurationError("refused")

startup._enter_sandbox, startup.decoder = refuse_sandbox, msgspec.msgpack.Decoder()
messages.Start = str
startup.run_group(socket.socket(fileno=int(sys.argv[1])), None)
"""


@pytest.mark.parametrize("has_unread_failure", [True, False])
def test_keeper_ends_silently_when_agent_closes_channel(has_unread_failure):
    channel, keeper_channel = create_socket_pair()
    with socket.socket() as unused:
        send_message(channel, "start", [unused.fileno()] * 2)
    send_message(channel, "launch")
    if not has_unread_failure:
        channel.close()
    with keeper_channel:
        descriptor = keeper_channel.fileno()
        command = [sys.executable, "-c", KEEPER, str(descriptor)]
        keeper = subprocess.Popen(command, pass_fds=[descriptor], stderr=subprocess.PIPE, text=True)
    if has_unread_failure:  # The close then resets the keeper's end.
        select.select([channel], [], [])
        channel.close()

    assert (keeper.communicate()[1], keeper.returncode) == ("", 0)
