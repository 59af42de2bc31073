"""A turn of a cut visits every connection, so one turn takes all connections that wait."""

from unittest.mock import Mock

import msgspec

from tideover.supervisor import messages
from tideover.supervisor.supervisor import Supervisor
from tideover.support.channel import create_socket_pair, receive_message, send_message


def test_one_turn_takes_all_waiting_connections_and_ends_at_another_message():
    decoder = msgspec.msgpack.Decoder(messages.ToSupervisor)
    additions = [messages.AddConnection(0, index, index) for index in range(5)]
    turns = [[*additions[:3], messages.Launch()], additions[3:]]
    sender, receiver = create_socket_pair()
    with sender, receiver:
        for message in (*turns[0], *turns[1]):
            send_message(sender, message)
        for expected in turns:
            supervisor = Mock(
                _channel=receiver, _receive=lambda: receive_message(receiver, decoder)
            )
            Supervisor._handle_messages(supervisor)
            assert [call.args[0] for call in supervisor._handle_message.call_args_list] == expected
