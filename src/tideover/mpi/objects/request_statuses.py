"""MPI_Request_get_status for arrays, with one stage for each request."""

from collections.abc import Sequence

from tideover.mpi.calls import Invoke, Scratch
from tideover.mpi.interface.abi import UNDEFINED
from tideover.mpi.objects.context import (
    Context,
    encode_state,
    pack_integers,
    register_handler,
    unpack_integers,
)

_UNSET = -1  # MPI_ERROR keeps this value unless the request is null or inactive.
_STATUS_IGNORE, _STATUS_SIZE = 1, 20


def _query_requests(context: Context, requests: Sequence[int]) -> list[list[int]] | Invoke:
    """Return each request's flag, followed by the five integers of its status."""
    rows = context.state
    if context.call.stage:
        context.check_invoked_routine()
        rows.append(list(unpack_integers(context.call.scratch)))
    if len(rows) == len(requests):
        return rows
    arguments = requests[len(rows)], Scratch(0), Scratch(4)
    scratch = pack_integers([0, 0, 0, 0, 0, _UNSET])
    return Invoke("Request_get_status", arguments, scratch, encode_state(*rows))


def _write_statuses(context: Context, rows: Sequence[list[int]]) -> None:
    if (address := context.call.arguments[-1]) != _STATUS_IGNORE:
        for index, (_, *status) in enumerate(rows):
            fields = status[:-1] if status[-1] == _UNSET else status
            context.write_integers(address + index * _STATUS_SIZE, fields)


def _list_complete_indices(rows: Sequence[list[int]]) -> list[int] | None:
    """Return None if no request is active."""
    active = [index for index, row in enumerate(rows) if row[-1] == _UNSET]
    return [index for index in active if rows[index][0]] if active else None


@register_handler("Request_get_status_all")
def query_all(context: Context, count: int, requests: Sequence[int]) -> Invoke | tuple[bool, None]:
    if isinstance(rows := _query_requests(context, requests), Invoke):
        return rows
    if is_complete := all(row[0] for row in rows):
        _write_statuses(context, rows)
    return is_complete, None


@register_handler("Request_get_status_any")
def query_any(
    context: Context, count: int, requests: Sequence[int]
) -> Invoke | tuple[int, bool, None]:
    if isinstance(rows := _query_requests(context, requests), Invoke):
        return rows
    indices = _list_complete_indices(rows)
    _write_statuses(context, rows[:1] if indices is None else [rows[item] for item in indices[:1]])
    return indices[0] if indices else UNDEFINED, indices != [], None


@register_handler("Request_get_status_some")
def query_some(
    context: Context, count: int, requests: Sequence[int]
) -> Invoke | tuple[int, list[int] | None, None]:
    if isinstance(rows := _query_requests(context, requests), Invoke):
        return rows
    indices = _list_complete_indices(rows)
    _write_statuses(context, [rows[index] for index in indices or ()])
    return UNDEFINED if indices is None else len(indices), indices, None
