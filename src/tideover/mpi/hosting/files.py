"""The engine's copies of the open files, whose pointers and views it changes without a handler."""

import itertools
from array import array
from collections.abc import Callable, Sequence

from tideover.mpi.calls import ControlPlane, FileState
from tideover.mpi.data_plane.file_state import File
from tideover.mpi.data_plane.mailboxes import MAILBOX_BYTES, MAX_MAILBOX_COUNT, Mailbox
from tideover.mpi.data_plane.state import Datatype
from tideover.mpi.hosting.arena import MAILBOXES_ADDRESS, store_bytes
from tideover.mpi.settings import MpiSettings
from tideover.native import heap
from tideover.native.structures import Int32Array, get_size

# One aggregator of a node exchanges data while the other waits for the node's file server.
_AGGREGATORS_PER_GROUP = 2
_tokens = itertools.count(1)  # Unlike a descriptor, a token is not reused while the mailboxes last.


class HostedFiles:
    """The arena is selected during every method but `report_state`.

    Attributes:
        type_maps: The control plane's form of each of the engine's datatypes.
    """

    def __init__(
        self,
        control_plane: ControlPlane,
        settings: MpiSettings,
        rank: int,
        add_type: Callable[[object], Datatype],
    ) -> None:
        """`add_type` returns a retired datatype for a type map."""
        self._control_plane, self._settings, self._add_type = control_plane, settings, add_type
        self._local_index = rank - settings.first_rank
        self.type_maps: dict[Datatype, object] = {}
        self.files: dict[int, File] = {}

    def create_file(self, handle: int) -> int:
        """Return 0 unless the engine may serve the file."""
        if (description := self._control_plane.describe_file(handle)) is None:
            return 0
        ranks = array("i", _list_aggregators(description.members, self._settings.group_size))
        self.files[handle] = file = File(store_bytes(bytes(get_size(File)) + ranks.tobytes()))
        file.aggregator_count, file.aggregators = len(ranks), Int32Array(file + get_size(File))
        file.descriptor, file.communicator = description.descriptor, description.communicator
        file.rank_count = len(description.members)
        file.can_read, file.can_write = description.can_read, description.can_write
        file.pointer_address = description.pointer_address
        index = self._local_index
        if self._settings.mailbox_descriptor is not None and index < MAX_MAILBOX_COUNT:
            file.mailbox = Mailbox(MAILBOXES_ADDRESS + index * MAILBOX_BYTES)
            file.mailbox_index, file.token = index, next(_tokens)
        self.load_state(handle)
        return file

    def remove_file(self, handle: int) -> None:
        file = self.files.pop(handle)
        file.etype.reference_count -= 1
        file.filetype.reference_count -= 1
        heap.free(file)

    def report_state(self, handle: int) -> None:
        """Call before a handler of the file, and before the tables are saved."""
        if file := self.files.get(handle):
            view = file.displacement, self.type_maps[file.etype], self.type_maps[file.filetype]
            state = FileState(file.position, file.skipped_size, *view)
            self._control_plane.set_file_state(handle, state)

    def load_state(self, handle: int) -> None:
        """Call after a handler of the file."""
        if file := self.files.get(handle):
            description = self._control_plane.describe_file(handle)
            assert description is not None, handle
            state, file.needs_handler = description.state, description.needs_handler
            file.position, file.skipped_size = state.position, state.skipped_size
            file.displacement = state.displacement
            file.etype = self._replace_type(file.etype, state.etype)
            file.filetype = self._replace_type(file.filetype, state.filetype)

    def _replace_type(self, datatype: Datatype, type_map: object) -> Datatype:
        if datatype and self.type_maps[datatype] is type_map:
            return datatype
        if datatype:
            datatype.reference_count -= 1
        datatype = self._add_type(type_map)
        datatype.reference_count += 1
        self.type_maps[datatype] = type_map
        return datatype


def _list_aggregators(members: Sequence[int], group_size: int) -> list[int]:
    """Consecutive ones are in different groups. Unfinished transfers in images depend on this."""
    ranks_by_group: dict[int, list[int]] = {}
    for rank, member in enumerate(members):
        ranks_by_group.setdefault(member // group_size, []).append(rank)
    return [
        rank
        for index in range(_AGGREGATORS_PER_GROUP)
        for ranks in ranks_by_group.values()
        for rank in ranks[index : index + 1]
    ]
