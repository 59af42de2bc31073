"""The handlers of start-up and shutdown, and of attributes, whose callbacks run at shutdown."""

import struct

from tideover.compiled.calls.abi import OPEN_MPI
from tideover.compiled.calls.memory import Buffer
from tideover.compiled.calls.protocol import (
    BINDING_C,
    CHANNEL_ADDRESS,
    FIRST_ATTRIBUTE_WORD,
    TAG_UPPER_BOUND_WORD,
)
from tideover.compiled.calls.session import Session
from tideover.compiled.calls.tables import Keyval
from tideover.errors import ProgramError
from tideover.mpi.interface import abi as libmpi_abi
from tideover.mpi.interface.keyvals import (
    PREDEFINED_KEYVALS,
    find_predefined_keyval,
    get_predefined_value,
)
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.api import Comm

_ATTRIBUTE_WORDS = {
    name: word for word, name in enumerate(PREDEFINED_KEYVALS, FIRST_ATTRIBUTE_WORD)
}
_ATTRIBUTE_WORDS["TAG_UB"] = TAG_UPPER_BOUND_WORD


def _add_length(text: str) -> tuple[str, int]:
    return text, len(text)


class EnvironmentCalls:
    def __init__(self, session: Session) -> None:
        self._session, self._tables = session, session.tables
        self._abi = libmpi_abi.OPEN_MPI if session.abi is OPEN_MPI else libmpi_abi.MPICH
        for name, word in _ATTRIBUTE_WORDS.items():
            session.channel.words[word] = get_predefined_value(self._abi, name, session.world.size)

    def Init(self) -> None:
        self.Init_thread(mpi.THREAD_SINGLE)

    def Init_thread(self, required_level: int) -> int:
        self._tables.thread_level = min(required_level, mpi.THREAD_FUNNELED)
        return self._tables.thread_level

    def Initialized(self) -> bool:
        return self._tables.thread_level is not None

    def Query_thread(self) -> int | None:
        return self._tables.thread_level

    def Finalize(self) -> None:
        session = self._session
        self._delete_attributes(self._tables.get_constant("COMM_SELF", session.binding))
        for pending in session.pending_requests.values():
            pending.request.Cancel()
            pending.request.Wait()
        session.pending_requests.clear()
        mpi.Request.Waitall(session.freed_requests)
        session.world.Barrier()
        session.is_finalized, session.collective_comm = True, None

    def Finalized(self) -> bool:
        return self._session.is_finalized

    def Get_version(self) -> tuple[int, int]:
        return mpi.Get_version()

    def Get_library_version(self) -> tuple[str, int]:
        return _add_length(mpi.Get_library_version())

    def Get_processor_name(self) -> tuple[str, int]:
        return _add_length(mpi.Get_processor_name())

    def Error_string(self, error_code: int) -> tuple[str, int]:
        """No call returns an error code, since an error stops the job."""
        return _add_length(f"MPI error {error_code}" if error_code else "No MPI error")

    def Error_class(self, error_code: int) -> int:
        return error_code

    def Buffer_attach(self, buffer: Buffer, size: int) -> None:
        self._tables.attached_buffer = buffer[0], size

    def Buffer_detach(self, output_address: int) -> int:
        (address, size), self._tables.attached_buffer = self._tables.attached_buffer, (0, 0)
        if self._session.binding == BINDING_C:  # Older Fortran bindings pass the buffer itself.
            self._session.channel.store(output_address, struct.pack("q", address))
        return size

    def Comm_create_keyval(self, copy_address: int, delete_address: int, extra_state: int) -> int:
        keyval = Keyval(copy_address, delete_address, extra_state, self._session.binding)
        return self._tables.add_object("keyval", keyval, keyval.binding)

    def Comm_free_keyval(self, address: int) -> None:
        """The keyval stays in its table, for the attributes that still have it."""
        invalid_keyval = self._session.abi.integers["KEYVAL_INVALID"]
        self._session.channel.store(address, struct.pack("i", invalid_keyval))

    def Comm_set_attr(self, handle: int, key: int, value: int) -> None:
        self.Comm_delete_attr(handle, key)
        self._tables.attributes[self._tables.convert_to_fortran(handle), key] = value

    def Comm_get_attr(self, handle: int, key: int) -> tuple[int | None, bool]:
        session = self._session
        if name := find_predefined_keyval(self._abi, key):
            if session.binding == BINDING_C:
                return CHANNEL_ADDRESS + 8 * _ATTRIBUTE_WORDS[name], True
            return get_predefined_value(self._abi, name, session.world.size), True
        value = self._tables.attributes.get((self._tables.convert_to_fortran(handle), key))
        return value, value is not None

    Attr_get = Comm_get_attr

    def Comm_delete_attr(self, handle: int, key: int) -> None:
        keyval: Keyval = self._tables.get_object("keyval", key)
        value = self._tables.attributes.pop((self._tables.convert_to_fortran(handle), key), None)
        if value is not None:
            self._call_back(
                keyval.delete_address, handle, key, ("q", value), ("q", keyval.extra_state)
            )

    def Comm_dup(self, handle: int, output_address: int) -> None:
        session, tables = self._session, self._tables
        comm: Comm = tables.get_object("comm", handle)
        new_handle = tables.add_object("comm", comm.Dup(), session.binding)
        for key, value in self._list_attributes(handle):
            keyval: Keyval = tables.get_object("keyval", key)
            arguments = ("q", keyval.extra_state), ("q", value), ("&q", 0), ("&i", 0)
            *_, new_value, is_copied = self._call_back(keyval.copy_address, handle, key, *arguments)
            if is_copied:
                tables.attributes[new_handle, key] = new_value
        session.store_handle(output_address, new_handle)

    def Comm_free(self, handle: int) -> None:
        if self._tables.get_object("comm", handle) in (self._session.world, mpi.COMM_SELF):
            raise ProgramError("MPI_COMM_WORLD and MPI_COMM_SELF cannot be freed.")
        self._delete_attributes(handle)
        self._session.withdraw_comms()

    def _list_attributes(self, handle: int) -> list[tuple[int, int]]:
        handle = self._tables.convert_to_fortran(handle)
        attributes = self._tables.attributes.items()
        return [(key, value) for (owner, key), value in attributes if owner == handle]

    def _delete_attributes(self, handle: int) -> None:
        for key, _ in reversed(self._list_attributes(handle)):
            self.Comm_delete_attr(handle, key)

    def _call_back(
        self, address: int, handle: int, key: int, *arguments: tuple[str, int]
    ) -> list[int]:
        """Return the final values of `arguments`. A null function changes none."""
        if not address:
            return [value for _, value in arguments]
        binding = self._tables.get_object("keyval", key).binding
        handle = self._tables.find_handle("comm", self._tables.get_object("comm", handle), binding)
        error_code = [] if binding == BINDING_C else [("&i", 0)]
        all_arguments = [("q", handle), ("i", key), *arguments, *error_code]
        return self._session.call_function(address, binding, *all_arguments)[2 : 2 + len(arguments)]
