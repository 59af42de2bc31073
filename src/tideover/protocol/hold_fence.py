"""Keeps the files of a held group at its checkpoint. See journal/held-groups.md.

A held group enters a new generation without a load, so it must still have the checkpoint's state,
although its peers may have resumed. Each frame between two file servers therefore has the mark of
the last hold that its sender has left, and waits while its receiver is in that hold.
"""

import xxhash


class HoldFence:
    """The state of one file server. `left_mark` goes into each frame that it sends."""

    def __init__(self) -> None:
        self.left_mark = 0
        self._held_mark: int | None = None

    def set_hold(self, checkpoint_id: str | None) -> None:
        """Enter the hold at `checkpoint_id`, or with None leave it. No rank may run before that."""
        if checkpoint_id is not None:
            self._held_mark = xxhash.xxh3_64_intdigest(checkpoint_id.encode())
        elif self._held_mark is not None:
            self.left_mark, self._held_mark = self._held_mark, None

    def blocks_frame(self, sender_mark: int) -> bool:
        """Return whether a call or a reply with `sender_mark` must wait for `set_hold`."""
        return sender_mark == self._held_mark
