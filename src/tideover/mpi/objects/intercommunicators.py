"""The creation and merging of intercommunicators."""

from collections.abc import Sequence

from tideover.mpi.calls import Scratch
from tideover.mpi.data_plane.constants import STATUS_IGNORE
from tideover.mpi.interface.abi import HANDLES, ErrorClass
from tideover.mpi.objects.arguments import get_object
from tideover.mpi.objects.communicators import (
    add_communicator,
    check_intracommunicator,
    count_creation,
    create_communicator,
    hash_integers,
)
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.groups import check_ranks, create_group
from tideover.mpi.objects.steps import (
    WORD_TYPE,
    Steps,
    gather_words,
    invoke_routine,
    register_steps,
)
from tideover.mpi.objects.tables import (
    BRIDGE_HANDLE,
    PEER_BRIDGE_BIT,
    Communicator,
    ErrorHandler,
    Group,
    Info,
)

_TAG_COUNT = 2**31


def _get_remote_members(communicator: Communicator) -> tuple[int, ...]:
    check_argument(communicator.remote_members, "It is an intracommunicator.", ErrorClass.COMM)
    return communicator.remote_members


@register_handler("Comm_remote_size", is_cached=True)
def get_remote_size(context: Context, communicator: Communicator) -> int:
    return len(_get_remote_members(communicator))


@register_handler("Comm_remote_group", is_cached=True)
def get_remote_group(context: Context, communicator: Communicator) -> int:
    return create_group(context, _get_remote_members(communicator))


def _encode_members(context: Context, key: int, members: Sequence[int]) -> list[int]:
    """Every group has the same number of words."""
    return [key, len(members), *members, *[0] * (context.rank_count - len(members))]


def _decode_members(words: Sequence[int], local_members: Sequence[int]) -> tuple[int, ...]:
    members = tuple(words[2 : 2 + words[1]])
    is_disjoint = set(members).isdisjoint(local_members)
    check_argument(is_disjoint, "The two groups have a common rank.", ErrorClass.COMM)
    return members


@register_steps("Intercomm_create")
def create_intercommunicator(
    context: Context,
    local: Communicator,
    leader: int,
    peer_handle: int,
    remote_leader: int,
    tag: int,
) -> Steps[int]:
    """The leaders use a hidden communicator, so that no receive of the program can interfere."""
    check_intracommunicator(local)
    check_ranks([leader], len(local.members))
    key = hash_integers((local.context, local.creation_counts.get(0, 0) + 1))
    words: Sequence[int] = _encode_members(context, key, local.members)
    buffer = Scratch(0), len(words), WORD_TYPE
    if local.rank == leader:
        peer: Communicator = get_object(context, "comm", peer_handle)
        peers = peer.remote_members or peer.members
        check_ranks([remote_leader], len(peers))
        check_argument(tag >= 0, f"The tag {tag} is negative.", ErrorClass.TAG)
        envelope = peers[remote_leader], tag
        bridge = peer.handle | PEER_BRIDGE_BIT if context.tables.has_barriers else BRIDGE_HANDLE
        arguments = *buffer, *envelope, *envelope, bridge, STATUS_IGNORE
        words = yield from invoke_routine("Sendrecv_replace", *arguments, words=words)
    words = yield from invoke_routine("Bcast", *buffer, leader, local.handle, words=words)
    remote_members = _decode_members(words, local.members)
    count_creation(local, 0)
    keys = sorted((key, words[0]))
    return add_communicator(
        context,
        keys,
        local.members,
        remote_members,
        local.error_handler,
        is_handler_unset=local.is_handler_unset,
    )


def _add_named_communicator(
    context: Context,
    members: tuple[int, ...],
    remote_members: tuple[int, ...],
    tag: bytes,
    handler: ErrorHandler | None,
) -> int:
    key = hash_integers((len(tag), *tag, *sorted(members + remote_members)))
    count = count_creation(context.tables.communicators[HANDLES["COMM_WORLD"]], key)
    handle = handler.handle if handler else HANDLES["ERRORS_ARE_FATAL"]
    return add_communicator(context, (key, count), members, remote_members, handle)


@register_handler("Comm_create_from_group")
def create_without_parent(
    context: Context, group: Group, tag: bytes, info: Info | None, handler: ErrorHandler | None
) -> int:
    return _add_named_communicator(context, group.members, (), tag, handler)


@register_steps("Intercomm_create_from_groups")
def create_from_groups(
    context: Context,
    local: Group,
    leader: int,
    remote: Group | None,
    remote_leader: int,
    tag: bytes,
    info: Info | None,
    handler: ErrorHandler | None,
) -> Steps[int]:
    """Only the leader must know `remote`. It reaches the other ranks through a binomial tree."""
    if context.call.rank not in local.members or (remote and not remote.members):
        return HANDLES["COMM_NULL"]
    check_ranks([leader], len(local.members))
    ranks = local.members[leader:] + local.members[:leader]
    index, number = ranks.index(context.call.rank), hash_integers(tuple(tag)) % _TAG_COUNT
    check_argument(index or remote, "The remote group is null.", ErrorClass.GROUP)
    words: Sequence[int] = _encode_members(context, 0, remote.members if remote else ())
    buffer = Scratch(0), len(words), WORD_TYPE
    for distance in (1 << bit for bit in range(len(ranks).bit_length())):
        if distance <= index < 2 * distance:
            arguments = ranks[index - distance], number, BRIDGE_HANDLE, STATUS_IGNORE
            words = yield from invoke_routine("Recv", *buffer, *arguments, words=words)
        elif index < distance and index + distance < len(ranks):
            envelope = ranks[index + distance], number, BRIDGE_HANDLE
            yield from invoke_routine("Send", *buffer, *envelope, words=words)
    remote_members = _decode_members(words, local.members)
    return _add_named_communicator(context, local.members, remote_members, tag, handler)


@register_steps("Intercomm_merge")
def merge_groups(context: Context, parent: Communicator, is_high: int) -> Steps[int]:
    """With equal `is_high`, MPICH puts the lower rank 0 first, and Open MPI the higher one."""
    groups = sorted((_get_remote_members(parent), parent.members), reverse=context.is_open_mpi)
    flags = yield from gather_words(parent, [context.is_true(is_high)])
    low, high = sorted(groups, key=lambda item: flags[parent.all_members.index(item[0])])
    return create_communicator(context, parent, low + high, remote_members=())
