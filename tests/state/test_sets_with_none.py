"""A set that holds `None` keeps its order."""

from tideover.state.codec import encode_state, read_state


def test_set_with_none_keeps_order_of_colliding_items():
    first = (hash(None) + 4) % 8
    for numbers in ((first, first + 8), (first + 8, first)):
        members = {None}
        members.update(numbers)
        buffer = encode_state({"members": members}).pack()
        assert list(read_state(buffer)["members"]) == list(members)
