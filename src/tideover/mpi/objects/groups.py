"""Groups, which are lists of world ranks."""

from collections.abc import Iterable, Sequence

from tideover.mpi.interface.abi import (
    HANDLES,
    PROC_NULL,
    UNDEFINED,
    ErrorClass,
)
from tideover.mpi.objects.context import Context, check_argument, register_handler
from tideover.mpi.objects.tables import Communicator, Group


def create_group(context: Context, members: Iterable[int]) -> int:
    if not (members := tuple(members)):
        return HANDLES["GROUP_EMPTY"]
    return context.add_pooled_object("group", Group(0, members))


def compare_members(context: Context, first: Sequence[int], second: Sequence[int]) -> int:
    name = "IDENT" if first == second else "SIMILAR" if set(first) == set(second) else "UNEQUAL"
    return context.integers[name]


def check_ranks(ranks: Iterable[int], size: int) -> None:
    for rank in ranks:
        check_argument(0 <= rank < size, f"Rank {rank} is not in 0 to {size - 1}.", ErrorClass.RANK)


@register_handler("Comm_group", is_cached=True)
def get_communicator_group(context: Context, communicator: Communicator) -> int:
    return create_group(context, communicator.members)


@register_handler("Group_free")
def free_group(context: Context, group: Group) -> int:
    if group.handle != HANDLES["GROUP_EMPTY"]:
        context.pool.free_object(context.call, "group", group.handle)
    return HANDLES["GROUP_NULL"]


@register_handler("Group_size", is_cached=True)
def get_group_size(context: Context, group: Group) -> int:
    return len(group.members)


@register_handler("Group_rank", is_cached=True)
def get_group_rank(context: Context, group: Group) -> int:
    rank = context.call.rank
    return group.members.index(rank) if rank in group.members else UNDEFINED


@register_handler("Group_compare", is_cached=True)
def compare_groups(context: Context, first: Group, second: Group) -> int:
    return compare_members(context, first.members, second.members)


@register_handler("Group_translate_ranks")
def translate_ranks(
    context: Context, group: Group, count: int, ranks: Sequence[int], other: Group
) -> list[int]:
    check_ranks((rank for rank in ranks if rank != PROC_NULL), len(group.members))
    other_ranks = {member: rank for rank, member in enumerate(other.members)}
    return [
        PROC_NULL if rank == PROC_NULL else other_ranks.get(group.members[rank], UNDEFINED)
        for rank in ranks
    ]


@register_handler("Group_incl", "Group_excl", is_cached=True)
def select_ranks(context: Context, group: Group, count: int, ranks: Sequence[int]) -> int:
    check_ranks(ranks, len(group.members))
    selected = set(ranks)
    check_argument(len(selected) == len(ranks), "A rank is listed twice.", ErrorClass.RANK)
    if context.call.name.endswith("excl"):
        ranks = [rank for rank in range(len(group.members)) if rank not in selected]
    return create_group(context, (group.members[rank] for rank in ranks))


@register_handler("Group_range_incl", "Group_range_excl")
def select_ranges(context: Context, group: Group, count: int, address: int) -> int:
    values, ranks = context.read_integers(address, 3 * count), list[int]()
    for first, last, stride in zip(values[::3], values[1::3], values[2::3], strict=True):
        message = f"The range from {first} to {last} with stride {stride} is invalid."
        check_argument(stride and (last - first) * stride >= 0, message)
        selected = range(first, last + (1 if stride > 0 else -1), stride)
        check_ranks((selected[0], selected[-1]), len(group.members))
        ranks += selected
    return select_ranks(context, group, len(ranks), ranks)


@register_handler("Group_union", is_cached=True)
def create_union(context: Context, first: Group, second: Group) -> int:
    return create_group(context, dict.fromkeys(first.members + second.members))


@register_handler("Group_intersection", "Group_difference", is_cached=True)
def filter_group(context: Context, first: Group, second: Group) -> int:
    others, keeps_common = set(second.members), context.call.name == "Group_intersection"
    return create_group(
        context, (rank for rank in first.members if (rank in others) == keeps_common)
    )
