"""How a job's ranks are divided into groups."""

import msgspec


class RankLayout(msgspec.Struct, frozen=True, kw_only=True):
    """Groups have `group_size` consecutive ranks, and the last one `missing_rank_count` fewer."""

    group_count: int
    group_size: int
    missing_rank_count: int = 0

    @property
    def rank_count(self) -> int:
        return self.group_count * self.group_size - self.missing_rank_count

    def list_ranks(self, group: int) -> range:
        return range(group * self.group_size, min((group + 1) * self.group_size, self.rank_count))
