"""mpi4py's Group. No method communicates."""

from collections.abc import Iterable, Sequence
from typing import Any

from tideover.errors import ProgramError
from tideover.rank.mpi.handles import LocalHandle
from tideover.rank.mpi.setup_objects import record_setup_object
from tideover.rank.mpi.unsupported import GROUP_ALTERNATIVES, add_unsupported_methods
from tideover.transport.members import Members, create_members, decode_members, encode_members
from tideover.transport.messages import PROC_NULL, UNDEFINED, convert_to_integer

# The values of MPICH.
IDENT, CONGRUENT, SIMILAR, UNEQUAL = range(4)

RankRanges = Sequence[tuple[int, int, int]]


class Group(LocalHandle):
    """An ordered set of world ranks."""

    def _initialize_null(self) -> None:
        self.members: Members = range(0)
        self._world_rank = UNDEFINED
        self._is_null = True

    @classmethod
    def from_members(cls, members: Sequence[int], world_rank: int) -> "Group":
        """`world_rank` is the rank of this process."""
        group = Group()
        group.members, group._world_rank = create_members(members), world_rank
        group._is_null = False
        record_setup_object(group)
        return group

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Group) or self._is_null != other._is_null:
            return False
        return self._is_null or self.members == other.members

    def Get_size(self) -> int:
        return len(self.members)

    def Get_rank(self) -> int:
        is_member = self._world_rank in self.members
        return self.members.index(self._world_rank) if is_member else UNDEFINED

    size = property(Get_size)
    rank = property(Get_rank)

    def Translate_ranks(
        self, ranks: Sequence[int] | None = None, group: "Group | None" = None
    ) -> list[int]:
        """The defaults are all ranks, and the group of COMM_WORLD."""
        world_ranks = [
            PROC_NULL if rank == PROC_NULL else self._get_member(rank)
            for rank in (range(self.size) if ranks is None else ranks)
        ]
        if group is None:
            return world_ranks
        indices = {member: index for index, member in enumerate(group.members)}
        indices[PROC_NULL] = PROC_NULL
        return [indices.get(member, UNDEFINED) for member in world_ranks]

    def Compare(self, group: "Group") -> int:
        if self.members == group.members:
            return IDENT
        return SIMILAR if set(self.members) == set(group.members) else UNEQUAL

    def Dup(self) -> "Group":
        return self.from_members(self.members, self._world_rank)

    @classmethod
    def Union(cls, group1: "Group", group2: "Group") -> "Group":
        members = list(dict.fromkeys([*group1.members, *group2.members]))
        return cls.from_members(members, max(group1._world_rank, group2._world_rank))

    @classmethod
    def Intersection(cls, group1: "Group", group2: "Group") -> "Group":
        return group1._remove_members(set(group1.members).difference(group2.members))

    Intersect = Intersection

    @classmethod
    def Difference(cls, group1: "Group", group2: "Group") -> "Group":
        return group1._remove_members(group2.members)

    def Incl(self, ranks: Sequence[int]) -> "Group":
        members = [self._get_member(rank) for rank in ranks]
        if len(set(members)) != len(members):
            raise ProgramError(f"A group cannot list a rank twice, but got ranks={list(ranks)}.")
        return self.from_members(members, self._world_rank)

    def Excl(self, ranks: Sequence[int]) -> "Group":
        return self._remove_members(self.Incl(ranks).members)

    def Range_incl(self, ranks: RankRanges) -> "Group":
        return self.Incl(_expand_ranges(ranks))

    def Range_excl(self, ranks: RankRanges) -> "Group":
        return self.Excl(_expand_ranges(ranks))

    def Free(self) -> None:
        if self._predefined_name is None:
            self._is_null = True

    free = Free

    def _get_member(self, rank: int) -> int:
        rank = convert_to_integer("rank", rank)
        if not 0 <= rank < len(self.members):
            raise ProgramError(f"Invalid rank={rank}: the group has {len(self.members)} ranks.")
        return self.members[rank]

    def _remove_members(self, members: Iterable[int]) -> "Group":
        excluded = set(members)
        remaining = [member for member in self.members if member not in excluded]
        return self.from_members(remaining, self._world_rank)

    def _save_value(self) -> dict[str, Any]:
        members = encode_members(self.members)
        return {"members": members, "world_rank": self._world_rank, "is_null": self._is_null}

    def _load_value(self, state: dict[str, Any]) -> None:
        self.members = decode_members(state["members"])
        self._world_rank, self._is_null = state["world_rank"], state["is_null"]


add_unsupported_methods(Group, GROUP_ALTERNATIVES)

GROUP_NULL = Group().predefine("GROUP_NULL")
GROUP_EMPTY = Group.from_members((), UNDEFINED).predefine("GROUP_EMPTY")


def _expand_ranges(ranges: RankRanges) -> list[int]:
    """Each range is (first, last, stride), and includes `last`."""
    if any(not stride for _, _, stride in ranges):
        raise ProgramError(f"A range of ranks cannot have a stride of 0, but got ranks={ranges}.")
    return [
        rank
        for first, last, stride in ranges
        for rank in range(first, last + (1 if stride > 0 else -1), stride)
    ]
