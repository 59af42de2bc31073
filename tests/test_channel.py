"""A message of a channel can have any number of descriptors."""

import os

import msgspec
import pytest

from tideover.support import channel


@pytest.mark.parametrize("text_length", [1, channel.MAX_INLINE_BYTES])
@pytest.mark.parametrize("descriptor_count", [0, 253, 254, 507])
def test_descriptors_arrive_in_order_with_their_message(descriptor_count, text_length):
    sender, receiver = channel.create_socket_pair()
    counters = [os.eventfd(index + 1) for index in range(min(descriptor_count, 7))]
    with sender, receiver:
        descriptors = [counters[index % 7] for index in range(descriptor_count)]
        channel.send_message(sender, "x" * text_length, descriptors)
        channel.send_message(sender, "next")
        receiver.setblocking(False)
        text, received = channel.receive_message(receiver, msgspec.msgpack.Decoder(str))
        assert channel.receive_message(receiver, msgspec.msgpack.Decoder(str)) == ("next", [])
    try:
        assert text == "x" * text_length
        assert list(map(read_counter, received)) == list(map(read_counter, descriptors))
    finally:
        for descriptor in (*counters, *received):
            os.close(descriptor)


def read_counter(descriptor):
    os.eventfd_write(descriptor, value := os.eventfd_read(descriptor))
    return value
