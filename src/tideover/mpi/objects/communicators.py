"""Communicators. Members derive equal contexts by hashing, so only a split exchanges data."""

import hashlib
from collections.abc import Sequence

from tideover.mpi.calls import Callback, Fatal, Invoke, Scratch
from tideover.mpi.interface.abi import HANDLES, UNDEFINED, ErrorClass
from tideover.mpi.objects import attributes, barriers, errors
from tideover.mpi.objects.context import (
    Context,
    MpiError,
    check_argument,
    encode_state,
    pack_integers,
    register_handler,
    unpack_integers,
)
from tideover.mpi.objects.groups import compare_members, get_group_rank
from tideover.mpi.objects.infos import create_info
from tideover.mpi.objects.tables import PEER_BRIDGE_BIT, Communicator, Group, Info, Topology

_FIRST_DERIVED_CONTEXT = 2**16


def hash_integers(values: Sequence[int]) -> int:
    """Return an even number from `_FIRST_DERIVED_CONTEXT` to below 2**62."""
    digest = hashlib.blake2b(pack_integers(values, "q"), digest_size=8).digest()
    return int.from_bytes(digest) % (2**62 - _FIRST_DERIVED_CONTEXT) + _FIRST_DERIVED_CONTEXT & ~1


def check_intracommunicator(communicator: Communicator) -> None:
    check_argument(not communicator.remote_members, "It is an intercommunicator.", ErrorClass.COMM)


def count_creation(parent: Communicator, sequence_key: int) -> int:
    parent.creation_counts[sequence_key] = parent.creation_counts.get(sequence_key, 0) + 1
    return parent.creation_counts[sequence_key]


def add_communicator(
    context: Context,
    keys: Sequence[int],
    members: tuple[int, ...],
    remote_members: tuple[int, ...],
    error_handler: int,
    topology: Topology | None = None,
    *,
    is_handler_unset: bool = False,
) -> int:
    """Return MPI_COMM_NULL unless the rank is in `members`. `keys` are equal on all members."""
    tables, world_rank = context.tables, context.call.rank
    if world_rank not in members:
        return HANDLES["COMM_NULL"]
    handle = tables.allocate_handle("comm")
    errors.retain_error_handler(tables, error_handler)
    communicator = Communicator(handle, 0, members, members.index(world_rank), error_handler)
    communicator.topology, communicator.remote_members = topology, remote_members
    communicator.is_handler_unset = is_handler_unset
    communicator.context = hash_integers((*keys, *communicator.all_members))
    tables.communicators[handle] = communicator
    context.call.add_communicator(handle)
    return handle


def create_communicator(
    context: Context,
    parent: Communicator,
    members: tuple[int, ...],
    topology: Topology | None = None,
    sequence_key: int = 0,
    remote_members: tuple[int, ...] | None = None,
) -> int:
    """Without `remote_members`, `parent` must be an intracommunicator.

    The ranks that call this with one `sequence_key` must do so in the same order. 0 is the key
    of all ranks of `parent`.
    """
    if remote_members is None:
        check_intracommunicator(parent)
    keys = parent.context, sequence_key, count_creation(parent, sequence_key)
    return add_communicator(
        context,
        keys,
        members,
        remote_members or (),
        parent.error_handler,
        topology,
        is_handler_unset=parent.is_handler_unset,
    )


def remove_communicator(context: Context, communicator: Communicator) -> None:
    attributes.discard_attributes(context, communicator)
    errors.release_error_handler(context.tables, communicator.error_handler)
    del context.tables.communicators[communicator.handle]
    context.tables.release_handle("comm", communicator.handle)
    context.call.invalidate(communicator.handle)
    context.call.invalidate(communicator.handle | PEER_BRIDGE_BIT)


def gather_integers(communicator: Communicator, values: Sequence[int], *state: object) -> Invoke:
    """The next stage's scratch has the `values` of each rank."""
    data, integer = pack_integers(values), HANDLES["INT"]
    arguments = -1, 0, integer, Scratch(0), len(values), integer, communicator.handle  # In place.
    return Invoke(
        "Allgather", arguments, data * len(communicator.all_members), encode_state(*state)
    )


@register_handler("Comm_rank")
def get_rank(context: Context, communicator: Communicator) -> int:
    return communicator.rank


@register_handler("Comm_size")
def get_size(context: Context, communicator: Communicator) -> int:
    return len(communicator.members)


@register_handler("Comm_test_inter", is_cached=True)
def is_intercommunicator(context: Context, communicator: Communicator) -> bool:
    return bool(communicator.remote_members)


@register_handler("Comm_get_parent", is_cached=True)
def get_parent(context: Context) -> int:
    return HANDLES["COMM_NULL"]


@register_handler("Comm_compare", is_cached=True)
def compare_communicators(context: Context, first: Communicator, second: Communicator) -> int:
    if first is second:
        return context.integers["IDENT"]
    pairs = (first.members, second.members), (first.remote_members, second.remote_members)
    return max(*(compare_members(context, *pair) for pair in pairs), context.integers["CONGRUENT"])


@register_handler("Comm_dup", "Comm_dup_with_info")
def duplicate_communicator(
    context: Context, original: Communicator, info: Info | None = None
) -> int | Callback:
    handle = attributes.get_duplicate_handle(context)
    if handle is None:
        handle = create_communicator(
            context, original, original.members, original.topology, 0, original.remote_members
        )
        set_hints(context, context.tables.communicators[handle], info)
    duplicate = context.tables.communicators[handle]
    try:
        return attributes.copy_attributes(context, original, duplicate) or handle
    except MpiError:
        remove_communicator(context, duplicate)
        raise


@register_handler("Comm_idup", "Comm_idup_with_info")
def start_duplication(
    context: Context, original: Communicator, info: Info | None = None
) -> tuple[int, int | None] | Callback:
    result = duplicate_communicator(context, original, info)
    if isinstance(result, Callback):
        return result
    return result, None if context.tables.has_barriers else context.call.create_request()


@register_handler("Comm_split")
def split_communicator(
    context: Context, parent: Communicator, color: int, key: int
) -> int | Invoke:
    if not context.call.stage:
        return gather_integers(parent, (color, key))
    context.check_invoked_routine()
    values = unpack_integers(context.call.scratch)
    rows = zip(parent.all_members, values[::2], values[1::2], strict=True)
    keys = {member: key for member, other, key in rows if other == color != UNDEFINED}
    members, remote_members = (
        tuple(sorted((member for member in group if member in keys), key=keys.__getitem__))
        for group in (parent.members, parent.remote_members)
    )
    if parent.remote_members and not remote_members:
        members = ()
    return create_communicator(context, parent, members, remote_members=remote_members)


@register_handler("Comm_split_type")
def split_by_type(
    context: Context, parent: Communicator, split_type: int, key: int, info: Info | None
) -> int | Invoke | Fatal:
    """Only the ranks of a group share memory for good."""
    integers = context.integers
    guided_types = integers["COMM_TYPE_HW_GUIDED"], integers.get("COMM_TYPE_RESOURCE_GUIDED")
    if split_type in guided_types:
        resource = info.entries.get(b"mpi_hw_resource_type") if info else None
        known_types = {None: UNDEFINED, b"mpi_shared_memory": integers["COMM_TYPE_SHARED"]}
        split_type = known_types.get(resource, split_type)
    if split_type not in (UNDEFINED, integers["COMM_TYPE_SHARED"]):
        description = f"MPI_Comm_split_type with {split_type=} instead of MPI_COMM_TYPE_SHARED"
        return errors.refuse_call(context, description.encode())
    color = UNDEFINED if split_type == UNDEFINED else context.call.rank // context.group_size
    return split_communicator(context, parent, color, key)


def _check_subgroup(parent: Communicator, group: Group) -> None:
    is_subset = set(group.members) <= set(parent.members)
    check_argument(is_subset, "The group is not part of the communicator.", ErrorClass.GROUP)


@register_handler("Comm_create")
def create_from_group(context: Context, parent: Communicator, group: Group) -> int | Invoke:
    _check_subgroup(parent, group)
    if parent.remote_members:
        key = get_group_rank(context, group)
        return split_communicator(context, parent, UNDEFINED if key == UNDEFINED else 0, key)
    return create_communicator(context, parent, group.members)


@register_handler("Comm_create_group")
def create_within_group(context: Context, parent: Communicator, group: Group, tag: int) -> int:
    _check_subgroup(parent, group)
    check_argument(tag >= 0, f"The tag {tag} is negative.", ErrorClass.TAG)
    if context.call.rank not in group.members:
        return HANDLES["COMM_NULL"]
    sequence_key = hash_integers((tag, *group.members))
    return create_communicator(context, parent, group.members, sequence_key=sequence_key)


@register_handler("Comm_free", "Comm_disconnect")
def free_communicator(context: Context, communicator: Communicator) -> int | Callback | Invoke:
    is_predefined = communicator.handle in (HANDLES["COMM_WORLD"], HANDLES["COMM_SELF"])
    check_argument(not is_predefined, "A predefined communicator cannot be freed.", ErrorClass.COMM)
    if barrier := barriers.create_disconnection_barrier(context, communicator.handle):
        return barrier
    if callback := attributes.delete_attributes(context, communicator):
        return callback
    remove_communicator(context, communicator)
    return HANDLES["COMM_NULL"]


@register_handler("Comm_set_info")
def set_hints(context: Context, communicator: Communicator, info: Info | None) -> None:
    """No hint has an effect. As in both libraries, only the standard's assertions are kept."""
    for key, value in info.entries.items() if info else ():
        if key.startswith(b"mpi_assert_"):
            communicator.hints[key] = value


@register_handler("Comm_get_info")
def get_hints(context: Context, communicator: Communicator) -> int:
    return create_info(context, communicator.hints)
