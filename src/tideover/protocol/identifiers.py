"""Ballots, epochs and the identifiers that derive from them."""

Ballot = tuple[int, int]
"""(term, delegation count). One coordinator holds each ballot, once."""

Epoch = tuple[int, int, int]
"""A ballot and a counter that its coordinator raises without a log append."""

BundleKey = tuple[str, int]
"""(checkpoint id, group). A bundle is the pieces of one group of ranks for one checkpoint."""

NO_BALLOT: Ballot = (0, 0)
NO_EPOCH: Epoch = (0, 0, 0)


def format_epoch(epoch: Epoch) -> str:
    """Return the identifier of the checkpoint, launch or instance created at `epoch`."""
    return "-".join(map(str, epoch))


def parse_epoch(identifier: str) -> Epoch:
    """Invert `format_epoch`."""
    term, delegation_count, counter = map(int, identifier.split("-"))
    return term, delegation_count, counter
