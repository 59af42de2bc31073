"""Python objects and descriptors between the harness and its own processes."""

import pickle

import msgspec

from tideover.support.channel import receive_message, send_message

_DECODER = msgspec.msgpack.Decoder(bytes)


def send_object(connection, value, descriptors=()):
    send_message(connection, pickle.dumps(value), descriptors)


def receive_object(connection):
    data, descriptors = receive_message(connection, _DECODER)
    return pickle.loads(data), descriptors
