"""How many descriptors a restore needs, in the supervisor and in each process."""

import resource
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence

from tideover.errors import RetryError
from tideover.image.records import Description, Image, PipeEnd, UnixSocket
from tideover.support import procfs

# A restore has this many batches open: shared files, unlinked files, and those being passed. The
# last share is for its temporary descriptors.
_SHARE_COUNT = 4
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE = 8, 1024


def group_descriptions(descriptions: Sequence[Description]) -> list[list[int]]:
    """Return the indices of the descriptions that must be created together, in groups."""
    parents: dict[Hashable, Hashable] = {}

    def find_root(key: Hashable) -> Hashable:
        while (parent := parents.get(key, key)) != key:
            parents[key] = parents.get(parent, parent)
            key = parents[key]
        return key

    for index, state in enumerate(item.state for item in descriptions):
        keys: list[Hashable] = []
        if isinstance(state, PipeEnd):
            keys = [("pipe", state.pipe)]
        elif isinstance(state, UnixSocket):
            names = (state.identifier, state.peer, state.path, state.address)
            keys = [("socket", name) for name in names if name]
        for key in keys:
            parents[find_root(index)] = find_root(key)
    groups: dict[Hashable, list[int]] = defaultdict(list)
    for index in range(len(descriptions)):
        groups[find_root(index)].append(index)
    return list(groups.values())


def compute_batch_size(image: Image) -> int:
    """Return how many descriptors the supervisor may open for one purpose in this restore."""
    spare_count = _count_free_descriptors() - _count_fixed_descriptors(image)
    return min(max(spare_count // _SHARE_COUNT, _MIN_BATCH_SIZE), _MAX_BATCH_SIZE)


def check_descriptor_budget(image: Image, labels: Mapping[int, str]) -> None:
    """Raise `RetryError` unless a node with this one's limit can restore `image`."""
    node_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    for process in image.processes:
        if (state := process.state) is None:
            continue
        hard_limit = state.attributes.limits[resource.RLIMIT_NOFILE][1]
        used_count = sum(entry.number < hard_limit for entry in state.descriptors)
        engine_count = state.runtime_descriptor_count or 0
        if used_count + engine_count > hard_limit or len(state.descriptors) >= node_limit:
            raise RetryError(
                f"{labels[process.pid]} uses {used_count} descriptors with a hard limit of"
                f" {hard_limit} (`ulimit -Hn`), and a restore needs {max(engine_count, 1)} more"
            )
    piece_count = len(image.root_pids)  # A restore has them open, and a capture not yet.
    required_count = _count_fixed_descriptors(image) + piece_count + _SHARE_COUNT * _MIN_BATCH_SIZE
    if required_count > (free_count := _count_free_descriptors()):
        raise RetryError(
            f"a restore of the ranks' processes and connected sockets needs {required_count}"
            f" descriptors at once, and `ulimit -Hn` leaves {free_count} of {node_limit}"
        )


def _count_free_descriptors() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] - len(procfs.list_descriptors("self"))


def _count_fixed_descriptors(image: Image) -> int:
    """Count each process's channel, and the largest group."""
    groups = group_descriptions(image.descriptions)
    return len(image.processes) + max(map(len, groups), default=0)
